import { existsSync } from "node:fs";
import { chromium, type Browser, type Page } from "playwright-core";

const USUAL_PLACES = [
  "/usr/bin/chromium",
  "/usr/bin/chromium-browser",
  "/usr/bin/google-chrome",
  "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome",
];

/** Starts the Chromium that is installed, headless. Playwright's own builds are never downloaded. */
export async function launchChromium(): Promise<Browser> {
  const executablePath = process.env["CHROMIUM"] ?? USUAL_PLACES.find(existsSync);
  if (!executablePath) {
    throw new Error("Chromium was not found. Install it, or set CHROMIUM to its path.");
  }
  return chromium.launch({ executablePath });
}

/** A page in a profile of its own, and the script errors that it has thrown so far. */
export async function openPage(browser: Browser, url: string): Promise<Page & { errors: Error[] }> {
  const page = await browser.newPage({ viewport: { width: 900, height: 640 } });
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(url);
  return Object.assign(page, { errors });
}

/** Saves a picture of the page, if SCREENSHOTS names a folder for them. */
export async function screenshot(page: Page, name: string): Promise<void> {
  const folder = process.env["SCREENSHOTS"];
  if (folder) await page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
}

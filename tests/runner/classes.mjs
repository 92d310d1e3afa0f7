// Finds the test classes, and says how a JVM for each is started.
import { existsSync, readFileSync, readdirSync } from 'node:fs';
import { delimiter, join } from 'node:path';
import { fileURLToPath } from 'node:url';

export const ROOT = fileURLToPath(new URL('../..', import.meta.url)).replace(/\/$/, '');
export const RUNNER_MODULE = 'tests/runner';

/** Their unit tests wait on no real clock, so busy cores only slow them. Any other module's may. */
const VIRTUAL_TIME_MODULES = new Set([
  'sdk/api', 'sdk/codegen', 'sdk/testkit', 'sdk/parts', 'runtime/core', 'runtime/recovery', 'tools/simulator', 'examples/lanternfall',
]);
/** As on a node. With less inlining, the optimizing compiler has half the work, and it is half of a simulation's. */
const LESS_INLINING = ['-XX:FreqInlineSize=120', '-XX:InlineSmallCode=1000', '-XX:MaxInlineLevel=9'];
const TEST_ANNOTATION = /^\s*@(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate|Property|Example|FuzzTest)\b/gm;
/** The cases of a class with any of these may share a cluster, or rely on their order. */
const SHARING = /@BeforeAll|PER_CLASS|@TestMethodOrder/;

/**
 * @typedef {object} TestClass
 * @property {string} name the simple name
 * @property {string} selector the full name, perhaps with `#method`
 * @property {string} module
 * @property {boolean} virtual
 * @property {number} mostParts into how many it can be split, each for a JVM of its own
 */

const pomOf = (/** @type {string} */ module) => readFileSync(join(ROOT, module, 'pom.xml'), 'utf8');
const tagsOf = (/** @type {string} */ xml, /** @type {string} */ tag) =>
  [...xml.matchAll(new RegExp(`<${tag}>(.*?)</${tag}>`, 'g'))].map((match) => match[1] ?? '');

export const MODULES = tagsOf(pomOf('.'), 'module');

/**
 * @param {string} folder
 * @returns {string[]}
 */
export function filesUnder(folder) {
  if (!existsSync(folder)) return [];
  return readdirSync(folder, { withFileTypes: true }).flatMap((entry) =>
    entry.isDirectory() ? filesUnder(join(folder, entry.name)) : [join(folder, entry.name)]);
}

/**
 * Every class that is named as a test or holds one, unless it is there to be extended.
 * @returns {TestClass[]}
 */
export function findClasses() {
  return MODULES.flatMap((module) => {
    const sources = join(ROOT, module, 'src/test/java');
    return filesUnder(sources).filter((file) => file.endsWith('.java')).flatMap((file) => {
      const selector = file.slice(sources.length + 1, -'.java'.length).replaceAll('/', '.');
      const name = selector.slice(selector.lastIndexOf('.') + 1);
      const text = readFileSync(file, 'utf8');
      if (new RegExp(`^(public )?(abstract class|@?interface) ${name}\\b`, 'm').test(text)) return [];
      const cases = text.match(TEST_ANNOTATION)?.length ?? 0;
      if (!/(Test|IT)$/.test(name) && cases === 0) return [];
      const virtual = VIRTUAL_TIME_MODULES.has(module) && !name.endsWith('IT');
      return [{ name, selector, module, virtual, mostParts: SHARING.test(text) ? 1 : Math.max(1, cases) }];
    });
  });
}

/**
 * @param {TestClass[]} classes
 * @param {string} pattern a simple or a full name, in which `*` is any text, perhaps with `#method`
 * @returns {TestClass[]} at least one
 */
export function classesNamed(classes, pattern) {
  const [type = '', method] = pattern.split('#');
  const regex = new RegExp(`^${type.replace(/[^\w*]/g, '\\$&').replaceAll('*', '.*')}$`);
  const found = classes.filter(({ name, selector }) => regex.test(name) || regex.test(selector));
  if (found.length === 0) throw new Error(`no test class is named ${type}`);
  return method ? found.map((it) => ({ ...it, selector: `${it.selector}#${method}`, mostParts: 1 })) : found;
}

/**
 * The arguments of `java` for a class, as Surefire or Failsafe would give them. Its module must be built.
 * @param {TestClass} testClass
 * @param {string[]} firstOnClasspath
 */
export function javaArguments({ name, module, virtual }, firstOnClasspath = []) {
  const target = join(ROOT, module, 'target');
  const [version] = tagsOf(pomOf('.'), 'version');
  const [common = ''] = tagsOf(pomOf('.'), 'argLine');
  const [own = common] = tagsOf(pomOf(module), 'argLine');
  const jar = `${tagsOf(pomOf(module), 'artifactId')[1]}-${version}.jar`;
  const classpath = [
    ...firstOnClasspath,
    join(target, 'test-classes'),
    join(target, name.endsWith('IT') ? jar : 'classes'),
    readFileSync(join(target, 'test-classpath'), 'utf8').trim(),
    join(ROOT, RUNNER_MODULE, 'target/classes'),
  ];
  return [
    '-ea', '-Xmx4g', '-XX:+UseG1GC', ...(virtual ? LESS_INLINING : []), ...own.replace(/\$\{argLine\}/, common).split(' '),
    `-Dtern.home=${ROOT}`, `-Dtern.archive=${join(target, `tern-${version}.tar.gz`)}`,
    '-cp', classpath.join(delimiter), 'dev.tern.runner.JUnitWorker',
  ];
}

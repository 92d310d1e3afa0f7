package dev.tern.api;

/** Proof that a region accepted a tentative update, with which anyone there can ask its outcome. */
public interface Receipt {
  /** The receipt as URL-safe text. */
  String token();
}

/**
 * How state, arguments and results become bytes. Generated code composes these codecs.
 *
 * <p>A primitive has a fixed width, so changing one moves no other byte. Every other value starts
 * with a {@linkplain dev.tern.api.spi.codec.Sizes size}, or the mark of null. A struct is a count
 * of {@linkplain dev.tern.api.spi.codec.Field fields}, each tagged with its name and type, so a
 * reader can skip one that it does not know. No bytes ever name a class. A state says in its {@link
 * dev.tern.api.spi.codec.Links} which of its values are one object.
 */
@NullMarked
package dev.tern.api.spi.codec;

import org.jspecify.annotations.NullMarked;

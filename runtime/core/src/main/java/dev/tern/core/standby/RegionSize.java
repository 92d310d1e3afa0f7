package dev.tern.core.standby;

/**
 * A region's bytes on disk, as of one replica. Neither number depends on where standbys now are.
 *
 * @param copyBytes what a copy of its store takes
 * @param roomBytes what its disks have for other regions' copies, those that they hold included
 */
public record RegionSize(long copyBytes, long roomBytes) {}

package org.mailrewind.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * What one verb changed in one folder.
 *
 * @param previousPosition the verb that changed the folder before
 * @param uids the UIDs that appeared, changed flags or disappeared, in any order
 */
public record FolderChange(long folderId, long previousPosition, LongArrayList uids) {}

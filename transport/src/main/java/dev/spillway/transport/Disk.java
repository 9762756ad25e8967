package dev.spillway.transport;

import java.io.IOException;
import java.util.List;

/** A directory of files. Calls block. Different threads may use different files. */
public interface Disk {
  /** Returns the file names in ascending order. */
  List<String> listFiles() throws IOException;

  /** Opens or creates a file. A new file's name is durable on return. */
  DiskFile open(String name) throws IOException;

  /** Deletes a file if it exists. A power loss may undo the deletion. */
  void delete(String name) throws IOException;

  long getFreeBytes() throws IOException;
}

package dev.spillway.simulator.log;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DescriptorExhaustionTest {
  private boolean isExhausted;

  @Test
  void raftResumesOnceFilesCanBeOpenedAgain() {
    LogCluster cluster = new LogCluster(3, 1);
    cluster.cutAllPower();
    cluster.raftDiskDecorator = LimitedDisk::new;
    cluster.seeds.keySet().forEach(cluster::start);
    cluster.append(10);

    isExhausted = true;
    cluster.runForMillis(40_000);
    cluster.waitUntil(() -> cluster.logs.values().stream().noneMatch(ReplicatedLog::isServing));
    isExhausted = false;

    cluster.append(1);
    cluster.assertNothingLost();
  }

  private final class LimitedDisk implements Disk {
    private final Disk disk;

    LimitedDisk(Disk disk) {
      this.disk = disk;
    }

    @Override
    public List<String> listFiles() throws IOException {
      checkDescriptors();
      return disk.listFiles();
    }

    @Override
    public DiskFile open(String name) throws IOException {
      checkDescriptors();
      return disk.open(name);
    }

    @Override
    public void delete(String name) throws IOException {
      disk.delete(name);
    }

    @Override
    public long getFreeBytes() throws IOException {
      return disk.getFreeBytes();
    }

    private void checkDescriptors() throws IOException {
      if (isExhausted) {
        throw new IOException("Too many open files");
      }
    }
  }
}

package dev.spillway.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrashReportTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "false | #  SIGSEGV (0xb) at pc=0x00007f90debe1f14, pid=7, tid=8",
        "false | #  Internal Error (sharedRuntime.cpp:1012), pid=7, tid=8",
        "false | siginfo: si_signo: 11 (SIGSEGV), si_code: -6 (SI_TKILL), si_pid: 7 (current process)",
        "true  | #  SIGSEGV (0xb) at pc=0x00007f90debe1f14 (sent by kill), pid=7, tid=7",
        "true  | #  SIGSEGV (0xb) at pc=0x00007f90debe1f14",
        "true  | #  Out of Memory Error (os_linux.cpp:2936), pid=7, tid=8",
        "true  | ''"
      })
  void onlyAFaultOfTheProcessExcludesAnExternalCause(boolean isExternal, String line)
      throws IOException {
    Path file = Files.writeString(directory.resolve("report.log"), "#\n" + line);

    assertThat(new CrashReport(file).allowsExternalCause()).isEqualTo(isExternal);
  }

  @Test
  void missingReportExcludesAnExternalCauseOnlyIfItCouldBeCreated() {
    assertThat(new CrashReport(directory.resolve("report.log")).allowsExternalCause()).isFalse();
    assertThat(new CrashReport(directory.resolve("a/report.log")).allowsExternalCause()).isTrue();
  }
}

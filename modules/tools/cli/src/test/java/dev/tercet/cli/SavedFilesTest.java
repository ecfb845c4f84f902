package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files as other programs have saved them. Their right counts are from NetworkX. */
class SavedFilesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sum-by-chance.txt --any-id --no-header --columns=1,2 | 5 triangles among 8 edges
            joined-with-other-columns.csv --columns=caller,callee | 6 triangles among 13 edges
            trunk-zero.csv --international | 6 triangles among 13 edges
            trunk-zero.csv | 6 triangles among 13 edges
            fastparquet.parquet --international | 6 triangles among 13 edges
            unsigned.parquet --columns=u8,to8 | 1 triangles among 3 edges
            unsigned.parquet --columns=u16,to16 | 1 triangles among 3 edges
            unsigned.parquet --columns=u32,to32 | 1 triangles among 3 edges
            unsigned.parquet --columns=u64,to64 | 1 triangles among 3 edges
            no-break-spaces.csv --region=NO | 6 triangles among 13 edges
            guarded-as-text.csv --international | 6 triangles among 13 edges
            int64-local.parquet --time-column=start --time-zone=+01:00 | from 2027-01-08T15:05:00Z
            int96-local.parquet --time-column=start --time-zone=UTC | from 2027-01-08T16:05:00Z
            """)
    void anOrdinaryFileGivesItsRightValue(String arguments, String right) {
        Run run = count(arguments);
        assertThat(run.out()).as(run.err()).contains(right);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cut.mtx | 13 entries, but 8 follow
            names-with-spaces.edgelist | spaces in them
            neighbours-of-equal-length.txt | its neighbours
            pandas-default-header.csv | pandas gives
            sizes-then-both-directions.txt | numbers of vertices and edges
            two-long-rows.csv | a row of sources
            dialled-code-first.csv --region=NO | only digits
            00-in-singapore.csv --region=SG --national | 00 stands for +
            int96-local.parquet --time-column=start --time-zone=+01:00 | INT96
            int96-local.parquet --time-column=start | INT96
            """)
    void aDoubtfulOneIsRefusedWithTheCause(String arguments, String cause) {
        Run run = count(arguments);
        assertThat(run.exitCode()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(run.err()).contains(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026-12-25 15:45:00 | 2026-12-2 | false
            2026-12-25 15:45:00 | 2026-12-25 | false
            2026-12-25 15:45:00 | 2026-12-25 15:4 | false
            25/12/2026 15:45 | 25/12/20 | false
            25/12/2026 | 25/12/20 | false
            25/12/2026 9:58:00 PM | 25/12/2026 10:05:00 | false
            2026-12-25T15:45:00+01:00 | 2026-12-25T15:45:00 | false
            2026-12-25 15:45:00 | 2026-12-25 15:45 | true
            1798213500.125 | 1798213501.5 | true
            25.12.2026 15.45.00.125 | 25.12.2026 15.45.01.5 | true
            2026-12-25T15:45:00+01:00[Europe/Madrid] | 2026-12-25T15:45:00+01:00[Europe/Oslo] | true
            2026-12-25 15:45:00.125 | 2026-12-25 15:45:01.5 | true
            25/12/2026 10:05:00 AM | 25/12/2026 1:05:00 PM | true
            2026-12-25T15:45:00+01:00 | 2026-12-25T15:45:00Z | true
            """)
    void aLastTimeWithoutALineEndMayHaveLostOnlyItsSeconds(
            String above, String last, boolean isTaken, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("calls.csv"), "source,target,at\n1,2," + above + "\n2,3," + last);
        Run run = Run.tercet("count", file, "--time-column=at", "--time-zone=UTC", "--date-order=dmy", "--backfill");
        assertThat(run.out() + run.err()).contains(isTaken ? "among 2 edges" : "may be cut off");
    }

    @ParameterizedTest
    @CsvSource({"25/12/2026 9:58:00 PM, 25/12/2026 10:05:00 P", "2026-12-25 15:45:00 UTC, 2026-12-25 15:46:00 U"})
    void aWordThatIsCutOffAfterATimeIsRejected(String above, String last, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("calls.csv"), "source,target,at\n1,2," + above + "\n2,3," + last);
        Run run = Run.tercet("count", file, "--time-column=at", "--time-zone=UTC", "--date-order=dmy");
        assertThat(run.exitCode()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(run.err()).contains("line 3");
    }

    /** The last row was 12 34 0.5. */
    @Test
    void aLastRowThatHasLostItsWeightIsNotCounted(@TempDir Path folder) throws IOException {
        Run run = Run.tercet("count", Files.writeString(folder.resolve("cut"), "1 3 0.5\n1 12 1.5\n3 40 0.5\n12 3"));
        assertThat(run.exitCode()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(run.err()).contains("may be cut off");
        Run whole = Run.tercet("count", Files.writeString(folder.resolve("whole"), "1 2\n2 3 # bridge\n1 3"));
        assertThat(whole.out()).contains("1 triangles among 3 edges");
    }

    @Test
    void noTextOfAFileReachesASpreadsheetAsAFormula(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("names.csv"), "source,target\n@ann,=ROW()\n@SUM(x),bo\n=1+1\n");
        Path rejects = folder.resolve("rejects.csv");
        Path counts = folder.resolve("counts.csv");
        Run.tercet("count", file, "--rejects", rejects, "--per-vertex", counts);
        assertThat(Files.readString(rejects)).endsWith(",'=1+1\n");
        assertThat(Files.getPosixFilePermissions(rejects)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Files.readAllLines(counts)).contains("@ann,0,1", "'=ROW(),0,1", "'@SUM(x),0,1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0 1;2 3;2 4;3 4 | 1 triangles among 4 edges
            0,1;0,2;1,2 | 1 triangles among 3 edges
            ann bo 3 friend;bo cy 1 colleague;ann cy 2 friend | 1 triangles among 3 edges
            0,1;5,7;0,5;1,5 | pandas gives
            0 1;3 4;0 2;1 2 | 1 triangles among 4 edges
            0,1;-50000,7;7,8 | line 1: this may be the header that pandas gives
            0,1;1,2;0,2 | line 1 was counted as an edge, but this may be the header that pandas gives
            ;0,1;1,2;0,2 | line 2 was counted as an edge, but this may be the header that pandas gives
            " ;# calls;0 1;1 2;0 2" | line 3 was counted as an edge
            ann knows bo 3;bo knows cy 1;ann knows cy 2 | spaces in them
            Ann Lee Oslo 3;Bo Li Lima 1 | spaces in them
            """)
    void theRowsBelowSettleWhatTheFirstMeans(String rows, String outcome, @TempDir Path folder) throws IOException {
        Run run = Run.tercet("count", Files.writeString(folder.resolve("edges"), rows.replace(';', '\n') + "\n"));
        assertThat(run.out() + run.err()).contains(outcome);
    }

    @Test
    void aFirstEdgeThatComesAgainLeavesNoDoubt(@TempDir Path folder) throws IOException {
        Run run = Run.tercet("count", Files.writeString(folder.resolve("edges"), "0,1\n0,2\n1,0\n1,2\n"));
        assertThat(run.out() + run.err()).contains("1 triangles among 3 edges").doesNotContain("pandas");
    }

    /** The header of pandas, above a path of two edges. */
    @Test
    @KnownBug(page = "count-took-more-files-for-edge-lists", failsWith = "a path has no triangle")
    void aHeaderOfColumnNumbersClosesNoTriangle(@TempDir Path folder) throws IOException {
        Run run = Run.tercet("count", Files.writeString(folder.resolve("path"), "0,1\n0,2\n1,2\n"), "--json");
        assertThat(run.out()).as("a path has no triangle").doesNotContain("\"triangles\":1");
    }

    /** Users 1 and 2 have rated films 2 and 3. */
    @Test
    @KnownBug(page = "count-took-more-files-for-edge-lists", failsWith = "a two-mode graph has no triangle")
    void aTwoModeGraphThatDoesNotSaySoIsNotMiscounted(@TempDir Path folder) throws IOException {
        Run run = Run.tercet("count", Files.writeString(folder.resolve("ratings"), "1 2\n1 3\n2 3\n"), "--json");
        assertThat(run.out()).as("a two-mode graph has no triangle").doesNotContain("\"triangles\":1");
    }

    private static Run count(String arguments) {
        return Run.tercet((Object[]) ("count src/test/resources/saved/" + arguments).split(" "));
    }
}

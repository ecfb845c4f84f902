package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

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
            names-with-spaces.edgelist | names with the delimiter in them
            neighbours-of-equal-length.txt | Lists of neighbours
            pandas-default-header.csv | pandas gives
            sizes-then-both-directions.txt | numbers of vertices and edges
            two-long-rows.csv | over 8 fields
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
    @CsvSource({
        "25/12/2026 9:58:00 PM, 25/12/2026 10:05:00 P",
        "2026-12-25 15:45:00 UTC, 2026-12-25 15:46:00 U",
        "25/12/2026 9:58:00 PM, 25/12/2026 10:05:00",
        "2026-12-25T15:45:00+05:30, 2026-12-25T15:46:00+05",
        "2026-12-25T15:45:00+01:00, 2026-12-25T15:46:00"
    })
    void aLastTimeThatIsCutOffIsRejected(String above, String last, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("calls.csv"), "source,target,at\n1,2," + above + "\n2,3," + last);
        Run run = Run.tercet("count", file, "--time-column=at", "--time-zone=UTC", "--date-order=dmy");
        assertThat(run.exitCode()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(run.err()).contains("line 3");
    }

    @Test
    void aLastTimeNeedsNoLineEnd(@TempDir Path folder) throws IOException {
        String text = "source,target,at\n1,2,2026-12-25T15:45:00.125+01:00\n2,3,2026-12-25T16:46:00+01:00";
        Run run = Run.tercet(
                "count", Files.writeString(folder.resolve("calls.csv"), text), "--time-column=at", "--time-zone=UTC");
        assertThat(run.out()).as(run.err()).contains("to 2026-12-25T15:46:00Z");
    }

    @ParameterizedTest
    @CsvSource({"2026-10-24 16:05 CEST, 2026-10-26 16:05 CET", "10.12.2026 16.05, 9.12.2026 9.05"})
    void norDoesOneThatIsOnlyShorter(String above, String last, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("calls.csv"), "source,target,at\n1,2," + above + "\n2,3," + last);
        Run run = Run.tercet("count", file, "--time-column=at", "--time-zone=UTC");
        assertThat(run.out()).as(run.err()).contains("2 edges");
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
            0 1;2 3;2 4;3 4 | pandas gives
            0,1;0,2;1,2 | pandas gives
            1 2;2 3 # bridge, new;1 3 0.5 | 1 triangles among 3 edges
            +5215512345601,5215512345602;+5215512345602,525512345603;+5215512345603,5215512345601 | 1 triangles among 3 edges
            5215512345601,525512345601 | 1 edges and 2 vertices
            1 2 1;2 3 2;1 3 3 | 1 triangles among 3 edges
            ann bo 3 friend;bo cy 1 colleague;ann cy 2 friend | 1 triangles among 3 edges
            0,1;5,7;0,5;1,5 | pandas gives
            0 1;3 4;0 2;1 2;1 0 | 1 triangles among 4 edges
            0 1;-50000 7;7 8 | pandas gives
            ;0,1;1,2;0,2 | line 2: this may be an edge, or the header
            ann knows bo 3;bo knows cy 1;ann knows cy 2 | columns 1 and 3
            Ann Lee Oslo 3;Bo Li Lima 1 | no id that is in both
            """)
    void theRowsBelowSettleWhatTheFirstMeans(String rows, String outcome, @TempDir Path folder) throws IOException {
        Run run = Run.tercet("count", Files.writeString(folder.resolve("edges"), rows.replace(';', '\n') + "\n"));
        assertThat(run.out() + run.err()).contains(outcome);
    }

    private static Run count(String arguments) {
        return Run.tercet((Object[]) ("count src/test/resources/saved/" + arguments).split(" "));
    }
}

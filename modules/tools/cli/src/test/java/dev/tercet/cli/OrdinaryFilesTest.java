package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tercet.client.NodeClient;
import dev.tercet.fakes.KnownBug;
import dev.tercet.model.Edges;
import dev.tercet.reading.SiteCountries;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What {@code ingest} makes of files as they are really saved. In each text, A, B and C stand for three numbers. */
class OrdinaryFilesTest {
    private static final String COLUMNS = "--columns=caller,callee";

    @TempDir
    Path folder;

    private final List<String> records = new ArrayList<>();

    @Test
    void barePairsGoInHoweverTheyAreSaved() throws IOException {
        for (String text : List.of(
                "+A,+B\n+B,+C\n",
                "\uFEFFA,B\r\n\uFEFFB,C",
                "\"A\",\"B\"\r\"B\", \"C\"\r",
                "sep=;\nA;B;\nB;C;\n;;\n",
                "from,to\nA,B\nB,C")) {
            assertGoesIn(text);
        }
    }

    @Test
    void soDoTables() throws IOException {
        for (String text : List.of(
                "caller|callee|seconds\nA|B|3|\nB|C|4|\n",
                "seconds;caller;callee\n3,5;A;B;\n4,5;B;C;\n",
                "seconds,caller,callee,\n3,A,B\n4,B,C\n",
                "report of may\nrows,2\n\ncallee\t caller \nB\tA\n\t\nC\tB",
                "ticket,caller,callee\n# 1,A,B\nticket,caller,callee\n#2,B,C",
                "note,caller,callee\n\"one\ntwo, \"\"three\"\"\",A,B\n5\" pipe,B,C")) {
            assertGoesIn(text, COLUMNS);
        }
        assertGoesIn("caller,callee\nA,B\nB,C", "--columns=CALLER,Callee");
        assertGoesIn("caller\tcallee\nA\tB\nB\tC", COLUMNS, "--delimiter=\\t");
    }

    @Test
    void asterisksFileHasNoHeader() throws IOException {
        String text = "\"\",\"A\",\"B\",\"\"\"kari, n\"\" <A>\",12\n\"\",\"B\",\"C\",\"\",7\n";
        assertGoesIn(text, "--no-header", "--columns=2,3");
        assertThatThrownBy(() -> read(text)).hasMessageContaining("--no-header");
        assertThatThrownBy(() -> read(text, "--columns=2,3")).hasMessageContaining("--no-header");
    }

    @Test
    void aFieldBeyondTheHeaderShiftsNoColumn() {
        assertThatThrownBy(() -> read("caller,callee\n\"1\",802,5\n", "--any-id"))
                .hasMessageContaining("header's 2 fields");
        assertThat(records).isEmpty();
    }

    @Test
    void columnsAreNotGuessed() {
        for (String text : List.of("subscriber,imsi\nA,B", "number,from,to\nA,1790000000,1790000060")) {
            assertThatThrownBy(() -> read(text)).hasMessageContaining("--columns");
        }
        assertThat(records).isEmpty();
    }

    @Test
    void noFalseEdgeGoesIn() throws IOException {
        assertRejects("placeholder", "caller,callee\nA,B\n+266696687,A\nB,C", COLUMNS);
        assertRejects("placeholder", "A,B\n266696687,A\nB,C");
        assertRejects("too short", "caller,callee\nA,B\nA,112\nB,C", COLUMNS);
        assertRejects("too short", "A,B\n2001,A\nB,C");
        assertRejects("totals", "day,caller,callee\n1,A,B\n2,B,C\n,9582460003,9582460005", COLUMNS);
        assertRejects("totals", "A,B\nB,C\n9582460003,9582460005");
        assertRejects("totals", "day,caller,callee\n1,A,B\n2,B,C\nMean:,4791230002,4791230003", COLUMNS);
        assertRejects("spreadsheet's error", "A,B\n#DIV/0!,A\nB,C");
        assertRejects("expected two ids", "A:C\nA,B\nB,C");
        assertRejects("rounded", "A,B\n4.79E+09,A\nB,C");
        assertRejects("header's 4 fields", "day,caller,callee,note\n1,A,C,B,\n2,A,B,\n3,B,C,", COLUMNS);
    }

    @Test
    void joinedFilesAreEachReadByTheirOwnHeader() throws IOException {
        String first = "day,caller,callee,imsi\n1,A,B,242010000000001\n";
        for (String second : List.of(
                "day,imsi,caller,callee\n2,242010000000002,B,C",
                "\"callee\",\"caller\"\nC,B",
                "callee;day;caller\nC;2;B")) {
            assertGoesIn(first + second, COLUMNS);
            assertGoesIn(first + second);
        }
    }

    @Test
    void noRowIsReadBelowAHeaderThatIsNotUnderstood() throws IOException {
        String first = "day,caller,callee,imsi\n1,A,B,242010000000001";
        for (String header : List.of(
                "\nday,imsi,from,to",
                "\ndate,sim,origin,dialled",
                "\nday,3gpp_imsi,caller,callee",
                "\n,,caller,dialled",
                "day,imsi,caller,callee",
                "\n# day,imsi,caller,callee")) {
            String text = first + header + "\n2,242010000000002,B,C\n";
            assertThatThrownBy(() -> read(text, COLUMNS, rejects())).hasMessageContaining("header of another file");
            assertThatThrownBy(() -> read(text, "--no-header", "--columns=2,3", rejects()))
                    .hasMessageContaining("header of another file");
            assertThat(records).isSubsetOf(numbers("A,B"));
        }
        assertRejects("only digits", "caller,callee,seconds\nA,B,1\nanonymous,voicemail,NULL\nB,C,2");
        assertRejects("only digits", "caller,callee\nA,B\nanonymous,unknown\nB,C");
        assertRejects(
                "only digits", "day,caller,callee,ended_by\n1,A,B,caller\n1,anonymous,unknown,callee\n2,B,C,caller");
    }

    @Test
    void aFileThatIsEmptiedOrOverwrittenWhileItIsReadGivesNoFalseEdgeAndFails() {
        String text = numbers("A,B\n").repeat(20_000);
        for (String next : List.of("", numbers("C,C\n").repeat(30_000), numbers("B,C\n") + text.substring(22))) {
            assertThatThrownBy(() -> readWhileWriting(text, next, StandardOpenOption.TRUNCATE_EXISTING))
                    .hasMessageContaining("while it was read");
            assertThat(records).containsOnly(numbers("A,B"));
        }
    }

    @Test
    void oneThatOnlyGrowsIsRead() throws IOException {
        readWhileWriting(numbers("A,B\n").repeat(20_000), numbers("B,C\n"), StandardOpenOption.APPEND);
        assertThat(records).hasSize(20_001);
    }

    private void readWhileWriting(String text, String next, StandardOpenOption how) throws IOException {
        Path file = Files.writeString(folder.resolve("calls.csv"), text);
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
        records.clear();
        RecordFile.read(file.toString(), null, (first, second) -> {
            if (records.isEmpty()) {
                assertThatCode(() -> Files.writeString(file, next, how)).doesNotThrowAnyException();
            }
            records.add(first + "," + second);
        });
    }

    @Test
    void aLastLineNeedsNoLineEnd() throws IOException {
        for (String number : List.of("+442079460958", "+6591234567", "+551123456789")) {
            read("A,+4930123456789\nA,+5511912345678\nA," + number);
            assertThat(records).last().isEqualTo(numbers("A,") + number.substring(1));
        }
        read("7,4021\n315,88\n7,40", "--any-id");
        assertThat(records).containsExactly("7,4021", "315,88", "7,40");
    }

    @Test
    void unlessItsNumberMayHaveLostDigitsAndNoChecksumSaysOtherwise() throws IOException {
        assertRejects("add a line end", "A,B\nB,C\nA,+49301234567");
        assertRejects("add a line end", "caller,callee\nA,B\nB,C\nA,0049 30 1234567", "--region=NO");
        assertRejects("add a line end", "A,B\nB,C\nA,+49 30 1234 ");
        read("A,+49301234567\n");
        assertThat(records).hasSize(1);
        Path zipped = folder.resolve("calls.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(zipped))) {
            out.write(numbers("A,+49301234567").getBytes(StandardCharsets.UTF_8));
        }
        read(zipped);
        assertThat(records).hasSize(1);
    }

    @Test
    @KnownBug(page = "cut-file-gave-a-false-number", failsWith = "the records that were read")
    void aFileThatIsCutOffInAPlainIdGivesNoFalseEdge() throws IOException {
        read("997,998\n999,100", "--any-id", rejects());
        assertThat(records).as("the records that were read").doesNotContain("999,100");
    }

    @Test
    void numbersThatWereRoundedAndWrittenOutAgainAreRefusedBeforeAnyIsSent() throws IOException {
        LongFunction<String> exact = number -> Long.toString(number);
        for (LongFunction<String> round : List.<LongFunction<String>>of(
                number -> (long) (float) number + ".0",
                number -> new BigDecimal(Float.toString((float) number)).toPlainString(),
                number -> Long.toString(number / 10_000 * 10_000))) {
            for (String text : List.of(calls(3, round, round), calls(30, exact, round))) {
                assertThatThrownBy(() -> read(text, rejects())).hasMessageContaining("only round numbers of 10 digits");
                assertThat(records).isEmpty();
            }
            read(calls(19, round, exact) + "A,B\n" + calls(30, round, round));
            assertThat(records).hasSize(50);
            read(calls(2, round, round));
            assertThat(records).hasSize(2);
        }
        LongFunction<String> inBahrain = number -> "136" + (10_000 + number % 89_999);
        read(calls(30, inBahrain, inBahrain), "--region=BH", "--national", rejects());
        assertThat(records).isNotEmpty();
        // A spreadsheet leaves numbers of up to eleven digits alone.
        String mixed = calls(60, exact, number -> number % 2 == 0 ? "" + number : "4420" + number / 100_000 + "000");
        assertThatThrownBy(() -> read(mixed)).hasMessageContaining("12 digits");
    }

    @Test
    void aFileOfATableWithALogIsRefusedFromAnyOfItsFolders() throws IOException {
        for (String log : List.of("_delta_log/0.json", ".hoodie/a", "metadata/00001-5a17.metadata.json")) {
            Path table = Files.createTempDirectory(folder, "table");
            Path day = Files.createDirectories(table.resolve("data/day=8"));
            Path file = Files.copy(Path.of("src/test/resources/types.parq"), day.resolve("part-0.parquet"));
            read(table, "--columns=bytes,decimal");
            assertThat(records).hasSize(2);
            Files.createDirectories(table.resolve(log).getParent());
            Files.writeString(table.resolve(log), "{}");
            for (Path given : List.of(table, day, file)) {
                assertThatThrownBy(() -> read(given, "--columns=bytes,decimal")).hasMessageContaining("were deleted");
                assertThat(records).isEmpty();
            }
        }
    }

    @Test
    void aFileWhoseNameSaysThatItIsUnfinishedIsRefusedWithItsFolder() throws IOException {
        Files.writeString(folder.resolve("a.csv"), numbers("A,B\n"));
        for (String ending : List.of(".filepart", ".part", "._COPYING_", ".tmp", ".crdownload")) {
            Path arriving = Files.writeString(folder.resolve("b.csv" + ending), numbers("B,C\n"));
            for (Path given : List.of(folder, arriving)) {
                assertThatThrownBy(() -> read(given)).hasMessageContainingAll(ending, "unfinished");
                assertThat(records).isEmpty();
            }
            Files.delete(arriving);
        }
        Files.writeString(folder.resolve("0.part"), numbers("B,C\n"));
        Files.writeString(folder.resolve(".editor.tmp"), "anything");
        read(folder);
        assertThat(records).hasSize(2);
    }

    @Test
    void aNumberOfTheWrongLengthGivesNoFalseEdge() throws IOException {
        assertRejects("too few digits", "A,B\nB,C\nA,479123000");
        assertRejects("too long", "caller,callee\nA,B\nA,2201C\nB,C", "--international");
        assertRejects("country's code", "A,B\nA,999C\nB,C");
    }

    @Test
    void floatsAndAddressesGoIn() throws IOException {
        assertGoesIn("caller,callee\nA.0,B\nB.0,C");
        assertGoesIn("sip:+A@ims.example;user=phone,sip:+B@ims.example;user=phone\ntel:+B,<sips:+C@x>;tag=1");
        assertGoesIn("to,from\nsip:+B@x,sip:A@x\nsip:91230003@x,tel:+B", "--columns=from,to", "--region=NO");
    }

    @Test
    void aQuoteMayBeEscapedAsSparkDoesOrFollowABackslash() throws IOException {
        for (String note : List.of(
                "\"taxi \\\"nord\\\", oslo\"",
                "\"5\\\"\"",
                "\"\\\", 4791230009,\\\"\"",
                "\"one \\\"x\\\"\ntwo\"",
                "\"one\ntwo \\\"x\\\" \\\\\"",
                "\"d:\\\"",
                "\"{\"\"x\"\": \"\"\\\"\"\"\"}\"")) {
            assertGoesIn("note,caller,callee,more\n" + note + ",A,B,\"x\"\n\"y\",B,C," + note, COLUMNS);
        }
    }

    @Test
    void aFolderIsReadAsSparkWritesIt() throws IOException {
        Path table = folder.resolve("calls.parquet");
        Map<String, String> parts = Map.of(
                "day=1/part-0.csv", "caller,callee\nA,B\n",
                "day=1/.part-0.csv.crc", "crc\0\1",
                "day=1/part-1.csv", "",
                "day=2/part-0.csv", "callee,caller\nC,B\n",
                "_SUCCESS", "{}");
        for (var part : parts.entrySet()) {
            Files.createDirectories(table.resolve(part.getKey()).getParent());
            Files.writeString(table.resolve(part.getKey()), numbers(part.getValue()));
        }
        read(table, COLUMNS);
        assertThat(records).containsExactly(numbers("A,B"), numbers("B,C"));

        Path unfinished = Files.createDirectory(table.resolve("_temporary"));
        assertThatThrownBy(() -> read(table, COLUMNS)).hasMessageContaining("unfinished");
        assertThatThrownBy(() -> read(unfinished)).hasMessageContaining("no records");
        assertThat(records).isEmpty();
    }

    @Test
    void subtotalsAreKnownAndSoAreSumsThatIncludeRejectedRows() throws IOException {
        read("A,B\nA,112\n9582460002,4791230114\nB,C\nB,A\n9582460004,9582460004\n19164920006,14373690118", rejects());
        assertThat(records).containsExactly(numbers("A,B"), numbers("B,C"), numbers("B,A"));
    }

    @Test
    void aStrayQuoteCannotSwallowRows() throws IOException {
        String text = "caller,callee,text\nA,B,\"when you ge\nB,C,t home\"\n";
        assertThatThrownBy(() -> read(text, COLUMNS, rejects())).hasMessageContainingAll("line 2", "--no-quotes");
        assertGoesIn(text, COLUMNS, "--no-quotes");
    }

    @Test
    void aBinaryFileIsHeldToTheSameRules() throws IOException {
        Path file = Files.write(folder.resolve("calls.bin"), NodeClient.pack(Edges.wrap(4_791_230_001L, 112)));
        assertThatThrownBy(() -> read(file)).hasMessageContainingAll("record 1", "too short");
        read(file, "--any-id");
        assertThat(records).containsExactly(numbers("A,112"));
    }

    /** Written by PyArrow: strings without the mark of UTF-8, DECIMAL(15,0), DECIMAL(38,9), UINT64 and a time. */
    @Test
    void parquetIsKnownByItsContentAndMayHoldAnyExactType() throws IOException {
        Path file = Path.of("src/test/resources/types.parq");
        for (String columns : List.of("bytes,decimal", "scaled,unsigned")) {
            read(file, "--columns=" + columns);
            assertThat(records).containsExactly(numbers("A,B"), numbers("B,C"));
        }
        assertThatThrownBy(() -> read(file, "--columns=bytes,time")).hasMessageContaining("string or an integer");
    }

    @Test
    void anotherBinaryFormatIsNotPrinted() {
        assertThatThrownBy(() -> read("PK\3\4\0\0sheet,one\n", COLUMNS))
                .hasMessageContaining("is not text")
                .hasMessageNotContaining("sheet");
    }

    private void assertGoesIn(String text, String... options) throws IOException {
        read(text, options);
        assertThat(records).as(text).containsExactly(numbers("A,B"), numbers("B,C"));
    }

    private void assertRejects(String reason, String text, String... options) throws IOException {
        assertThatThrownBy(() -> read(text, options)).as(text).hasMessageContaining(reason);
        assertGoesIn(
                text, Stream.concat(Stream.of(options), Stream.of(rejects())).toArray(String[]::new));
        assertThat(Files.readString(folder.resolve("rejects.csv")))
                .hasLineCount(2)
                .contains(reason);
    }

    private static String calls(int rows, LongFunction<String> caller, LongFunction<String> callee) {
        return LongStream.range(0, rows)
                .map(row -> 4_790_000_003L + 123_457 * row)
                .mapToObj(number -> caller.apply(number) + "," + callee.apply(number - 48_000_002) + "\n")
                .collect(Collectors.joining());
    }

    private String rejects() {
        return "--rejects=" + folder.resolve("rejects.csv");
    }

    private void read(String text, String... options) throws IOException {
        read(Files.writeString(folder.resolve("calls.csv"), numbers(text)), options);
    }

    private void read(Path file, String... options) throws IOException {
        records.clear();
        RecordFiles files = CommandLine.populateCommand(
                new RecordFiles(),
                Stream.concat(Stream.of(file.toString()), Stream.of(options)).toArray(String[]::new));
        try (Rejects opened = files.openRejects(false)) {
            files.read((first, second) -> records.add(first + "," + second), opened, () -> SiteCountries.NONE);
        }
    }

    private static String numbers(String text) {
        return text.replace("A", "4791230001").replace("B", "4791230002").replace("C", "4791230003");
    }
}

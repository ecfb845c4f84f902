package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import dev.tercet.reading.PhoneNumbers;
import dev.tercet.reading.Rejected;
import dev.tercet.reading.SiteCountries;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import me.tongfei.progressbar.ProgressBar;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class IngestFilesTest {
    private final List<String> records = new ArrayList<>();
    private Path file;
    private Path rejects;

    @BeforeEach
    void name(@TempDir Path folder) {
        file = folder.resolve("calls.csv");
        rejects = folder.resolve("rejects.csv");
    }

    @Test
    void findsTheColumnsAndSetsBadRowsAsideWithTheirLines() throws IOException {
        read(
                "\uFEFFto,note,\"from\"\r\n2,\"two\r\n7,lines,8\",\"+1\"\r\n\r\n4,x,VIPPS\r\n6,a,5,9\r\n,x,5\r\n8,x,07\r\n4,, 3",
                "--columns=from,to",
                "--any-id",
                "--rejects=" + rejects);
        assertThat(records).containsExactly("1,2", "3,4");
        assertThat(Files.readAllLines(rejects))
                .map(line -> line.replace(file + ",", ""))
                .containsExactly(
                        "file,line,reason,text",
                        "5,a subscriber is an integer from 1 to 999999999999999; docs/clients.md says how to send longer pseudonyms,\"4,x,VIPPS\"",
                        "6,the row does not have the header's 3 fields,\"6,a,5,9\"",
                        "7,a number is missing,\",x,5\"",
                        "8,an id never begins with 0,\"8,x,07\"");
    }

    @Test
    void readsASpreadsheetsUtf16WithSemicolons() throws IOException {
        Files.writeString(file, "\uFEFFa;b\n1;2\n", StandardCharsets.UTF_16LE);
        readFile("--columns=a,b", "--delimiter=;", "--any-id");
        assertThat(records).containsExactly("1,2");
    }

    /** Written by PyArrow, with two row groups, Snappy, Zstandard, nulls and a nested column. */
    @Test
    void readsParquet() throws IOException {
        file = Path.of("src/test/resources/calls.parquet");
        readFile("--columns=caller,callee", "--region=NO", "--rejects=" + rejects);
        assertThat(records).containsExactly("4791234567,4791234568", "34612345678,4791234567");
        assertThat(Files.readString(rejects)).hasLineCount(4).contains(file + ",2,", file + ",3,", file + ",4,");
        assertThatThrownBy(() -> readFile("--columns=callee,other")).hasMessageContaining("column named other");
    }

    /** Written by pandas. A gap has made doubles of the callers, and the column single has floats of 32 bits. */
    @Test
    void parquetsDoublesAreReadIfTheyHoldEveryDigit() throws IOException {
        file = Path.of("src/test/resources/floats.parquet");
        readFile("--columns=caller,callee", "--international", "--rejects=" + rejects);
        assertThat(records).containsExactly("4791234567,4791234568");
        assertThat(Files.readString(rejects)).contains(",2,a number is missing", ",3,a number must be stored as");
        assertThatThrownBy(() -> readFile("--columns=single,callee")).hasMessageContaining("string or an integer");
    }

    /** Written by PyArrow. Before the columns a, b and leg.b comes the group leg, with its own a and b. */
    @Test
    void aParquetColumnIsNotMistakenForANestedFieldOfTheSameName() throws IOException {
        file = Path.of("src/test/resources/nested.parquet");
        readFile("--columns=a,b");
        readFile("--columns=a,leg.b");
        assertThat(records).containsExactly("4791234567,4791234568", "4791234567,4791234569");
        assertThatThrownBy(() -> readFile("--columns=a,leg")).hasMessageContaining("string or an integer");
    }

    /** The library draws on a thread of its own, where a missing class would show only as an empty screen. */
    @Test
    void theProgressBarIsDrawn() {
        StringBuffer screen = new StringBuffer();
        try (ProgressBar bar = IngestProgress.bar(4_000_000, screen::append)) {
            bar.stepTo(1_000_000).refresh();
        }
        assertThat(screen).contains("25%", "1/4 MB");
    }

    @Test
    void progressGoesByWhatIsAcknowledgedHoweverMuchHasBeenRead() throws IOException {
        RecordFiles files = read("1,2\n".repeat(1_000), "--any-id");
        assertThat(files.bytesRead()).isEqualTo(files.totalBytes());
        assertThat(LongStream.of(0, 250, 1_000).map(files::bytesOf)).containsExactly(0L, 1_000L, 4_000L);
    }

    @Test
    void withoutRejectsTheFirstBadLineStopsIt() {
        assertThatThrownBy(() -> read("a,b\n1,2\nx,3\n4,5", "--columns=a,b", "--any-id"))
                .hasMessageContaining("line 3");
        assertThat(records).containsExactly("1,2");
    }

    @Test
    void brokenQuotingStopsItEvenWithRejects() {
        for (String rest : List.of("3,\"4\n5,6\n", "3,\"4\"5\n", "3,\"" + "5,6\n".repeat(300_000) + "\"")) {
            assertThatThrownBy(() -> read("a,b\n1,2\n" + rest, "--columns=a,b", "--any-id", "--rejects=" + rejects))
                    .hasMessageContaining("line 3");
        }
        assertThat(records).containsOnly("1,2");
    }

    @Test
    void aFieldCannotSmuggleInOtherRecords() throws IOException {
        read(
                "a,b\n\"1,2\n3\",4\n# 1,2\n47 91234567,2\n4791234567.5,2\n1000000000000000,2\n",
                "--any-id",
                "--columns=a,b",
                "--rejects=" + rejects);
        assertThat(records).isEmpty();
    }

    @Test
    void plainLinesCanBeSetAsideOrNormalisedToo() throws IOException {
        read("# comment\n1,2\r\n47 91234567\n5;6,7\n3\t4", "--any-id", "--rejects=" + rejects);
        read("# a, b\n912 34 567,0034 612-345-678\r\n", "--region=no");
        assertThat(records).containsExactly("1,2", "3,4", "4791234567,34612345678");
        assertThat(Files.readString(rejects)).contains(file + ",3,", file + ",4,");
    }

    @Test
    void mistakenOptionsAreRefused() {
        assertThatThrownBy(() -> read("a,b,b\n", "--columns=a,c")).hasMessageContaining("[a, b, b]");
        assertThatThrownBy(() -> read("a,b,b\n", "--columns=a,b")).hasMessageContaining("exactly one column named b");
        assertThatThrownBy(() -> read("a,b\n", "--columns=a,a")).hasMessageContaining("two different names");
        assertThatThrownBy(() -> read("1,2\n", "--region=UK")).hasMessageContaining("not a region");
        assertThatThrownBy(() -> read("1,2\n", "--rejects=" + file)).hasMessageContaining("overwritten");
        assertThat(file).hasContent("1,2");
    }

    @Test
    void aNumberIsNormalisedHoweverItIsWritten() throws Rejected {
        for (String text : List.of("07911 123456", "+44 (0)7911-123456", "00447911123456", "447911123456")) {
            assertThat(new PhoneNumbers("GB", false).normalise(text)).isEqualTo("447911123456");
        }
        assertThat(new PhoneNumbers("IT", false).normalise("02 1234 5678")).isEqualTo("390212345678");
    }

    @Test
    void aNumberWithASecondReadingIsRejected() throws Rejected {
        // The first is valid both in Arkansas and in Norway.
        for (String text :
                List.of("4792345678", "1-800-FLOWERS", "201555012.0", "2015550123 x4", "-2015550123", "911")) {
            assertThatThrownBy(() -> new PhoneNumbers("US", false).normalise(text))
                    .isInstanceOf(Rejected.class);
        }
        assertThat(new PhoneNumbers("US", true).normalise("4792345678")).isEqualTo("14792345678");
    }

    @Test
    void noCountrysNumberIsTakenForAnother() {
        PhoneNumberUtil library = PhoneNumberUtil.getInstance();
        int accepted = 0;
        for (String region : library.getSupportedRegions()) {
            PhoneNumbers numbers = new PhoneNumbers(region, false);
            for (String home : library.getSupportedRegions()) {
                PhoneNumber number = library.getExampleNumberForType(home, PhoneNumberType.MOBILE);
                if (number == null) {
                    continue;
                }
                String digits = library.format(number, PhoneNumberFormat.E164).substring(1);
                String national = library.format(number, PhoneNumberFormat.NATIONAL);
                for (String text : home.equals(region) ? List.of(digits, national) : List.of(digits)) {
                    try {
                        assertThat(numbers.normalise(text))
                                .as("%s in %s", text, region)
                                .isEqualTo(digits);
                        accepted++;
                    } catch (Rejected e) {
                        // Rejecting is always safe.
                    }
                }
            }
        }
        assertThat(accepted).isGreaterThan(40_000);
    }

    @Test
    void noRecordOfADamagedGzipFileIsSent() throws IOException {
        Files.write(file, withWrongChecksum(gzip("1,2\n".repeat(100_000))));
        assertThatThrownBy(this::readFile).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> readFile("--rejects=" + rejects)).isInstanceOf(IOException.class);
        assertThat(records.size()).isZero();
    }

    @Test
    void aPipeGivesOnlyTheGzipMembersWhoseChecksumsHavePassed() throws IOException {
        ByteArrayOutputStream pipe = new ByteArrayOutputStream();
        for (String member : List.of("1,2\n3,4\n", "", "5,6\n")) {
            pipe.write(gzip(member));
        }
        InputFile input = new InputFile("-");
        try (InputStream in = input.decompressChecked(new ByteArrayInputStream(pipe.toByteArray()), true)) {
            assertThat(in).hasContent("1,2\n3,4\n5,6\n");
        }

        pipe.write(withWrongChecksum(gzip("7,8\n".repeat(100_000))));
        ByteArrayOutputStream given = new ByteArrayOutputStream();
        try (InputStream in = input.decompressChecked(new ByteArrayInputStream(pipe.toByteArray()), true)) {
            assertThatThrownBy(() -> in.transferTo(given)).isInstanceOf(IOException.class);
        }
        assertThat(given.size()).isEqualTo("1,2\n3,4\n5,6\n".length());
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.US_ASCII));
        }
        return bytes.toByteArray();
    }

    private static byte[] withWrongChecksum(byte[] member) {
        member[member.length - 8] ^= 1;
        return member;
    }

    private RecordFiles read(String text, String... options) throws IOException {
        Files.writeString(file, text);
        return readFile(options);
    }

    private RecordFiles readFile(String... options) throws IOException {
        RecordFiles files = CommandLine.populateCommand(
                new RecordFiles(),
                Stream.concat(Stream.of(file.toString()), Stream.of(options)).toArray(String[]::new));
        try (Rejects opened = files.openRejects(false)) {
            files.read((first, second) -> records.add(first + "," + second), opened, () -> SiteCountries.NONE);
        }
        return files;
    }
}

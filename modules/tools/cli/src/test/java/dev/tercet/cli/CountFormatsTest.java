package dev.tercet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tercet.fakes.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One graph of 5 triangles among 8 edges, saved in many ways. */
class CountFormatsTest {
    private static final int[][] EDGES = {{1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}, {4, 5}, {3, 5}};
    private static final Pattern ADVICE =
            Pattern.compile("--any-id|--no-header|--no-quotes|--rejects|--columns \\d+,\\d+");

    @TempDir
    Path folder;

    @Test
    void theHeaderSaysWhichColumnsAreTheEnds() throws IOException {
        for (String header :
                List.of("timestamp,caller,callee,duration", "# timestamp, user_a, user_b, rssi", ",x,y,weight")) {
            assertRight(header + "\n" + rows("%3$d,%1$d,%2$d,20"));
        }
        assertRight("a title\n\nFromNodeId ToNodeId\n" + rows("%d %d"));
        assertRefused("--columns", "when,who,whom\n" + rows("%3$d,%1$d,%2$d"));
        assertRight("when,who,whom\n" + rows("%3$d,%1$d,%2$d"), "--columns=who,whom");
    }

    @Test
    void whatMayOrMayNotBeAHeaderIsRefused() throws IOException {
        for (String comment : List.of("# Time of export", "# edges from to", "# id u1 u2")) {
            assertRefused("comment", comment + "\n" + rows("%d %d %d"));
            assertRight(comment + "\n" + rows("%d %d %d"), "--no-header", "--columns=1,2");
        }
        assertRefused("--no-header", "a b\nb c\na c\n");
        assertRight("a b\n" + rows("%d %d"));
    }

    @Test
    void anyIdWillDo() throws IOException {
        for (String row : List.of(
                "\"%d\",\"%d\"",
                "+47 912 30 00%d,+47 912 30 00%d",
                "+47 912 30 00%d\t+47 912 30 00%d",
                "-313806091150228917%d,-313806091150228917%d",
                "1844674407370955160%d,1844674407370955160%d")) {
            assertRight(rows(row));
            assertRight((row.contains("\t") ? "src\tdst\n" : "src,dst\n") + rows(row));
        }
        assertRight("src,dst\n" + rows("#tag%d,#tag%d"));
        assertRight(rows("n%d n%d"), "--no-header", "--columns=1,2");
        assertRight(rows("10.0.0.%d,10.0.0.%d"), "--any-id");
        assertRight(rows("912 30 00%d,912 30 00%d"), "--region=NO");
        assertRefused("--region", rows("912 30 00%d,912 30 00%d"));
    }

    @Test
    void idsComeOutAsTheyWentIn() throws IOException {
        assertThat(count("src,dst\n\"x, y\",z\n", "--top=1")
                        .json()
                        .at("/top/0/vertex")
                        .asText())
                .isEqualTo("x, y");
        Path counts = folder.resolve("counts.csv");
        count("18446744073709551615 7", "--per-vertex=" + counts);
        assertThat(Files.readAllLines(counts)).contains("18446744073709551615,0,1", "7,0,1");
    }

    @Test
    void aBadRowIsRefusedOrSetAside() throws IOException {
        for (String bad : List.of("1\t\t5", "#DIV/0!\t1\t5", "#N/A\t1\t5", "NA\t1\t5", "1\t-1\t5")) {
            for (String header : List.of("", "caller\tcallee\tseconds\n")) {
                String text = header + bad + "\n" + rows("%d\t%d\t%d");
                assertRefused("line " + (header.isEmpty() ? 1 : 2), text);
                assertRight(text, "--rejects=" + folder.resolve("rejects.csv"));
            }
        }
        assertRefused("totals", rows("%d,%d") + "17,30");
        assertRefused("header's 2 fields", "a,b\n1,2\n1,234,5");
        assertRefused("line 3", "src,dst\nid,id\n1,2");
    }

    @Test
    void anEdgeThatIsTheSumOfSmallIdsIsNoTotal() throws IOException {
        assertThat(count("1 2\n1 3\n2 5\n").json().get("edges").asInt()).isEqualTo(3);
        assertThat(count("0 2\n0 1\n0 3\n0 4\n0 5\n0 15").json().get("edges").asInt())
                .isEqualTo(6);
    }

    @Test
    void otherFormatsOfIntegersAreRefused() throws IOException {
        assertRefused("numbered separately", "% bip unweighted\n" + rows("%d %d"));
        assertRefused("--columns", "userId,movieId,rating\n" + rows("%d,%d,5"));
        assertRefused("numbered separately", "# bipartite\n" + rows("%d %d"));
        assertRefused("not plainly", rows("912 30 00%d 912 30 00%d"));
        assertRefused("leading zeros", rows("1,00%d,1,00%d"));
        assertRefused("neighbours", "5 8\n2 3 4\n1 3 4\n1 2 4 5\n1 2 3 5\n3 4\n");
        assertRefused("matrices", "0 1 1\n1 0 1\n1 1 0\n");
        assertRefused("numbers of vertices and edges", "5 8\n" + rows("%d %d"));
        assertRefused("square", "%%MatrixMarket matrix coordinate pattern general\n4 5 8\n" + rows("%d %d"));
        assertRefused("columns 2 and 3", rows("%3$d %1$d %2$d"));
        assertRight(rows("%3$d %1$d %2$d"), "--no-header", "--columns=2,3");
    }

    @Test
    void aRowOfNamesIsNotTakenForAHeader() throws IOException {
        String hashes = rows("c0ffee0%d,c0ffee0%d").replace("c0ffee03", "3badcafe");
        for (String text : List.of(rows("user%d,user%d"), rows("node_%d\tnode_%d"), hashes)) {
            assertRefused("a header or an edge", text);
            assertRight(text, "--no-header", "--columns=1,2");
        }
        assertRefused("a header or an edge", "user1,user2\n" + rows("user10%d,user10%d"));
        assertRight("user1,user2\n" + rows("%d,%d"));
        assertRefused("a header or an edge", "x,y\n" + hashes);
        assertRight("x,y\n" + hashes, "--columns=x,y");
        assertRight("x,y,weight\n" + rows("n%d,n%d,%d"));
    }

    @Test
    void aNameMayHaveSpacesOrBeginAsACommentDoes() throws IOException {
        assertRight(rows("Ann N%d,Ann N%d,%d"));
        assertRight(rows("Ann N%d\tAnn N%d\t%d"));
        String tags = rows("n%d n%d 1").replace("n2", "#n2");
        assertRefused("comment", tags);
        assertRight(tags, "--no-header", "--columns=1,2");
    }

    @Test
    void firstColumnsThatShareNoIdAreRefusedIfOthersDo() throws IOException {
        assertRefused("columns 1 and 3", rows("479123000%1$d,%3$d,479123000%2$d"));
        assertRefused("columns 3 and 4", rows("%3$d,17000%3$05d,479123000%1$d,479123000%2$d"));
        assertThat(count("0 1 7\n0 2 5\n0 3 7\n0 4 5\n").json().get("edges").asInt())
                .isEqualTo(4);
    }

    @Test
    void leadingZerosThatMayOrMayNotMatterAreRefused() throws IOException {
        assertRight(rows("00%d,00%d"));
        String mixed = rows("%d,%d").replace("5", "01");
        assertRefused("leading zeros", mixed);
        assertRight(mixed, "--any-id");
    }

    @Test
    void fromAndToBesideTwoOtherColumnsMayBeTimes() throws IOException {
        String times = "from,to,who,whom\n" + rows("%3$d,1%3$d,%1$d,%2$d");
        assertRefused("--columns", times);
        assertRight(times, "--columns=who,whom");
        assertRight("from,to,weight,time\n" + rows("%d,%d,1,%d"));
    }

    @Test
    void whatGraphLibrariesWriteIsRead() throws IOException {
        assertRight("%%MatrixMarket matrix coordinate pattern symmetric\n% note\n5 5 8\n" + rows("%d %d"));
        assertRight("% sym weighted\n% 8 5 5\n" + rows("%d %d 1\t%d"));
        assertRight("#Nodes: 5\n# FromNodeId\tToNodeId\n" + rows("%d\t%d"));
        assertRight(rows("%d %d {'weight': 2, 'at': %d}") + "1 2 {}");
    }

    @Test
    void whatNetworkXAndRAndPandasWriteByDefaultIsRead() throws IOException {
        assertRight(rows("n%d n%d {}"));
        assertRight(rows("n%d n%d {'weight': 2, 'kind': 'a, b; c'}"));
        assertRight("\"from\",\"to\"\n" + rows("10000%d,10000%d").replace("100003", "1e+05"));
        assertRight(rows("%d.0,%d"));
        assertRight(rows("%d.000000000000000000e+00 %d.000000000000000000e+00"));
        assertRight(rows("sip:+479123000%d@a.example;user=phone,tel:+47-912-30-00%d"));
        assertRight(rows("sip:100@pbx%d.example,sip:100@pbx%d.example"));
        for (String rounded : List.of("1E+05", "4.79e+09", "1.23457e+07", "1.000")) {
            assertRefused("rounded", rows("%d,%d") + "1," + rounded);
        }
    }

    @Test
    void aNameIsOneVertexWhereverItsAccentIsStored() throws IOException {
        assertRight("source,target\n" + rows("\u00e5se%d,a\u030ase%d"));
        assertRight(rows("\u00e5se%d,\u00e5se%d").replaceFirst("\u00e5", "a\u030a"), "--any-id", "--no-header");
    }

    @Test
    void aTabPartsTheColumnsWhateverTheIdsHold() throws IOException {
        assertRefused("--any-id", rows("(0, %d)\t(0, %d)"));
        assertRight(rows("(0, %d)\t(0, %d)"), "--any-id");
        assertRight(rows("Lee, A%d\tLee, A%d"), "--no-header", "--columns=1,2");
    }

    @Test
    void rowsThatBeginAsCommentsDoAreNeverSkippedUnseen() throws IOException {
        String tags = rows("#tag%d #tag%d");
        for (String text : List.of(tags, "#n1 n2 {}\n" + rows("n%d n%d {}"), rows("n%d n%d {}") + "#n1 n9 {}\n")) {
            assertRefused("comment", text);
        }
        assertRight(tags, "--no-header");
        assertRight("# tags\n" + tags, "--no-header", "--columns=1,2");
        assertRight("#Nodes: 5\n" + rows("%d %d") + "#1 5\n");
    }

    /** Whoever follows the advice of a refusal must get the right count, or another refusal. */
    @Test
    void noRefusalSuggestsAnOptionThatMiscounts() throws IOException {
        for (String text : List.of(
                "1 3\n2 {}\n3 {}\n4 {}\n2 2\n3 {}\n4 {}\n3 2\n4 {}\n5 {}\n4 1\n5 {}\n5 0\n",
                "n1 n2 n3 n4\nn2 n3 n4\nn3 n4 n5\nn4 n5\n",
                rows("(0, %d) (0, %d) {}"),
                rows("n%d\tcalls\tn%d\t%d"),
                rows("n%d,calls,n%d"),
                rows("[%d, %d]"),
                "source,target\n" + rows("Ann N%d,['Ann N%d']"),
                "n1\tn2,n3,n4\nn2\tn3,n4\nn3\tn4,n5\nn4\tn5\n",
                "source,target\nn1,n2 n3 n4\nn2,n3 n4\nn3,n4 n5\nn4,n5\n",
                rows("%d 1 %d"),
                rows("e %d %d"),
                rows("Ann N%d Ann N%d"),
                rows("n%d -- n%d;"),
                rows("%d,%d") + "NA,1\n",
                rows("%d,%d") + "-1,1\n",
                "*Vertices 5\n1 n1\n2 n2\n*Edges\n" + rows("%d %d"))) {
            List<String> options = new ArrayList<>();
            Run run = count(text);
            for (String advice; run.exitCode() != 0 && (advice = newAdvice(run, options)) != null; ) {
                options.add(advice);
                run = count(text, options.toArray(String[]::new));
            }
            if (run.exitCode() == 0) {
                assertRight(text, options.toArray(String[]::new));
            }
        }
    }

    @Test
    void aFirstRowOfColumnNumbersIsRefusedIfTheCountsDependOnIt() throws IOException {
        String edges = rows("%d,%d").replace('2', '0');
        String rest = edges.substring("1,0\n".length());
        assertRefused("pandas", "0,1\n" + rest);
        assertRefused("pandas", ("0,1\n" + rest).replace(',', '\t'));
        assertRight("0,1\n" + rest, "--no-header");
        assertRight("0,1\n" + rest + "1,0\n");
        assertRight("0,1\n0,1\n" + rest);
        String joined = "0,1\n" + rest + "0,1\n" + rest;
        assertRefused("pandas", joined);
        assertThat(count(joined, "--columns=0,1").err()).contains("line 9", "joined on");
        assertRight("0,1\n0,1\n" + rest, "--columns=0,1");
        assertRight("0,1\n" + rows("%d,%d"), "--columns=0,1");
        assertRefused("pandas", ("0,1\n" + rest).replace(',', ' '));
        assertRight(("0,1\n" + rest).replace(',', ' '), "--no-header");
        assertRight(("# FromNodeId,ToNodeId\n0,1\n" + rest).replace(',', '\t'));
    }

    @Test
    void anEmptyLineOrATitleAboveItIsNoCommentOfSnaps() throws IOException {
        for (String above : List.of("\n", " \r\n\r\n", "edges\n")) {
            assertRefused("pandas", above + "0 1\n" + rows("%d %d"));
            assertRefused("pandas", above + "0\t1\n" + rows("%d\t%d"));
        }
        assertRight("\n0 1\n" + rows("%d %d"), "--columns=0,1");
    }

    @Test
    void soIsSuchARowFurtherDownIfNoOtherHasTheIdZero() throws IOException {
        for (String row : List.of("%d,%d", "%d %d", "%d\t%d", "%d,%d,%d")) {
            String header = row.formatted(0, 1, 2) + "\n";
            String joined = row.formatted(4, 5, 900) + "\n" + header + rows(row);
            assertRefused("line 2: this may be an edge, or the header that pandas", joined);
            assertRefused("line 2", joined + header + rows(row));
            assertRight(joined.replace(header, ""));
        }
        assertRefused("line 10", "source,target\n" + rows("%d,%d") + "0,1\n" + rows("%d,%d"));
        assertRefused("line 10", ",source,target\n" + rows("%3$d,%1$d,%2$d") + ",0,1\n");
        assertThat(count(rows("%d,%d") + "1,0\n").out()).contains("\"edges\":9");
        assertThat(count(rows("%d,%d") + "0,1\n", "--no-header").out()).contains("\"edges\":9");
    }

    @Test
    void orIfItEndsTheOrderOfTheRowsAbove() throws IOException {
        assertRefused("line 5", "0,2\n0,3\n1,2\n1,3\n0,1\n2,3\n");
    }

    @Test
    void otherwiseItIsAnEdge() throws IOException {
        for (String text : List.of(
                "1,2\n0,2\n2,3\n1,3\n0,1\n",
                "0,2\n0,3\n0,4\n0,4\n0,1\n1,2\n",
                "2,3\n0,1\n0,1\n1,2\n1,3\n1,4\n",
                "source,target\n0,1\n1,2\n2,3\n1,3\n1,4\n",
                "0 1 {}\n1 2 {}\n2 3 {}\n1 3 {}\n1 4 {}\n",
                "# FromNodeId\tToNodeId\n1\t2\n1\t3\n1\t4\n2\t3\n0\t1\n")) {
            assertThat(count(text).out()).as(text).contains("\"edges\":5");
        }
    }

    @Test
    void aPublishedListThatNumbersItsVerticesInOrderBeginsWithAnEdge() throws IOException {
        String star = IntStream.range(1, 60).mapToObj(id -> "0 " + id + "\n").collect(Collectors.joining());
        assertThat(count(star + "1 2\n").out()).contains("\"triangles\":1,\"edges\":60");
        assertRefused("pandas", star.replace("0 7\n", ""));
    }

    @Test
    void aLineOfSizesIsRefusedWhateverTheIdsAre() throws IOException {
        assertRefused("numbers of vertices and edges", "5 8\n" + rows("%d00 %d00"));
        assertRefused("numbers of vertices and edges", "8 5\n" + rows("%d %d"));
    }

    @Test
    void aControlCharacterMakesNoSecondVertexOfAName() throws IOException {
        for (String name : List.of("n1\0", "\033[1mn1\033[0m")) {
            assertRefused("control character", "from,to\n" + rows("n%d,n%d") + name + ",n2\n");
        }
    }

    @Test
    void norDoesUnseenPadding() throws IOException {
        assertRight("from,to\n" + rows("n%d,n%d\u00a0"));
        assertRight("from,to\n" + rows("n%d,\u200en%d"));
    }

    @Test
    void neitherACommentNorAnEmptyExportExcusesAHeaderAmongLargeIds() throws IOException {
        assertRefused("line 10", "# calls\n" + rows("10%d\t10%d") + "0\t1\n" + rows("10%d\t10%d"));
        assertRefused("pandas", "0,1\n0,1\n" + rows("10%d,10%d"));
        assertRefused("line 9", rows("10%d,10%d") + "0,1\n0,1\n" + rows("10%d,10%d"));
    }

    @Test
    void aHeaderMayComeAgainInAnotherCase() throws IOException {
        assertRight("from,to\n" + rows("n%d,n%d") + "From,To\n" + rows("n%d,n%d"));
    }

    @Test
    void aListOfVerticesAboveTheEdgesIsRefused() throws IOException {
        for (String label : List.of("%d", "1%d0", "v%d", "vertex %d")) {
            for (String between : List.of("#\n", "# edges\n", "\n")) {
                String vertices = IntStream.rangeClosed(1, 5)
                        .mapToObj(id -> id + " " + label.formatted(6 - id) + "\n")
                        .collect(Collectors.joining());
                assertRefused("", vertices + between + rows("%d %d"));
            }
        }
        assertRight(rows("%d %d") + "#\n" + rows("%d %d"));
        assertRight(rows("%d %d\n"));
    }

    @Test
    void aLargeSortedListMayHaveWeightsThatLookLikeItsFirstIds() throws IOException {
        Random random = new Random(1);
        String text = IntStream.range(0, 100_000)
                .mapToObj(i -> i / 10 + " " + random.nextInt(10_000) + " " + random.nextInt(1_000) + "\n")
                .collect(Collectors.joining());
        assertThat(count(text).out()).contains("\"vertices\":10000");
    }

    @Test
    void aHeadersNamesAreHeldAgainstTheValuesBelowThem() throws IOException {
        String learnt = "person,target,source\n" + rows("n%d,n%d,survey");
        assertRefused("in both target and person", learnt);
        assertRight(learnt, "--columns=person,target");
        assertRefused("--columns", "node0,node1,node2\n" + rows("%d,%d,%d"));
        assertRight("id,source,target,source_country,target_country\n" + rows("%3$d,n%1$d,n%2$d,c%1$d,c%2$d"));
        assertRight("caller,callee,billed\n" + rows("%1$d,%2$d,%1$d"));
    }

    @Test
    void whatAFileSaysOfItselfIsHeeded() throws IOException {
        String edges = rows("%d %d");
        assertRefused("remove an edge", "% asym dynamic\n" + rows("%d %d +1 %d"));
        assertRefused("9 entries, but 8", "% sym unweighted\n% 9 5 5\n" + edges);
        assertRefused("9 entries, but 8", "# Nodes: 5 Edges: 9\n" + edges);
        assertRight("# Nodes: 5 Edges: 8\n" + edges + rows("%2$d %1$d"));
        for (String banner : List.of("%MatrixMarket", "%%matrixmarket", "%% MatrixMarket")) {
            String above = banner + " matrix coordinate pattern general\n";
            assertRight(above + "5 5 8\n" + edges);
            assertRefused("9 entries, but 8", above + "5 5 9\n" + edges);
            assertRefused("square", above + "5 6 8\n" + edges);
        }
        assertRefused("numbers of vertices and edges", "5 8\n" + edges + "0 0\n");
    }

    @Test
    void aWeightOfZeroIsAnEdgeOnlyIfTheUserSaysSo() throws IOException {
        String matrix = "%%MatrixMarket matrix coordinate real general\n5 5 9\n" + rows("%d %d 0.5");
        assertRefused("line 11: a weight of 0", matrix + "1 5 0.0e+00\n");
        assertRight(matrix + "5 5 0\n");
        assertRight(matrix.replace("0.5", "0") + "1 2 0\n", "--no-header", "--columns=1,2");
        String table = "source,target,weight\n" + rows("%d,%d,0");
        assertRefused("line 2: a weight of 0", table);
        assertRight(table, "--columns=source,target");
    }

    @Test
    void theTablesOfDatabasesAndOfRAreRead() throws IOException {
        String psql = " source | target \n--------+--------\n" + rows("      %d |      %d");
        assertRight(psql + "(8 rows)\n\n" + psql + "(8 rows)\n");
        assertRefused("9 entries, but 8", psql + "(9 rows)\n");
        String rule = "+-----+-----+\n";
        assertRight(rule + "| src | dst |\n" + rule + rows("|   %d |   %d |") + rule);
        assertRight("| from | to |\n|:---|---:|\n" + rows("| n%d | n%d |"));
        assertRight("\"from\" \"to\"\n" + numbered(rows("%d %d")));
        assertRight("\"from\" \"to\"\n" + numbered(rows("\"n%d\" \"n%d\"")));
        assertRight("\"V1\" \"V2\" \"weight\"\n" + numbered(rows("%d %d 0.5")));
        assertRefused("header's 2 fields", "\"source\",\"target\"\n" + rows("\"%d\",\"%d\",\"%d\""));
        assertRefused("does not number them", "\"source\",\"target\"\n" + rows("\"%d\",%d,%d"));
        assertRefused("header's 2 fields", "from to\n" + rows("%3$d %1$d %2$d"));
    }

    @Test
    void pairsOf32BitsAreNotTakenForOtherEdges() throws IOException {
        ByteBuffer narrow = ByteBuffer.allocate(8 * EDGES.length).order(ByteOrder.LITTLE_ENDIAN);
        ByteBuffer wide = ByteBuffer.allocate(16 * EDGES.length).order(ByteOrder.LITTLE_ENDIAN);
        Stream.of(EDGES).flatMapToInt(IntStream::of).forEach(id -> {
            narrow.putInt(id - 1);
            wide.putLong(id);
        });
        assertThat(Run.tercet("count", Files.write(folder.resolve("narrow.bin"), narrow.array()))
                        .err())
                .contains("32 bits");
        assertThat(Run.tercet("count", Files.write(folder.resolve("wide.bin"), wide.array()))
                        .out())
                .contains("5 triangles among 8 edges");
    }

    @Test
    void aLaterHeaderOfUsualWordsIsNoEdgeAmongNames() throws IOException {
        String first = "from,to,weight\n" + rows("n%d,n%d,1");
        for (String header : List.of("source,target,weight", "to,from,weight", "weight,node1,node2", "a,b,w")) {
            assertRefused("header", first + header + "\n" + rows("n%d,n%d,1") + header + "\n");
        }
        assertRight(first.replace("n3", "a").replace("n5", "b"));
        assertRight(
                "from,to\n" + "n3,n4\n" + rows("n%d,n%d").replace("n1", "user1").replace("n2", "user2"));
    }

    @Test
    void onlySnapsOwnCommentsExcuseAFirstRowOfColumnNumbers() throws IOException {
        assertRefused("pandas", "# exported on Friday\n0\t1\n" + rows("%d\t%d"));
    }

    @Test
    @KnownBug(page = "count-took-more-files-for-edge-lists", failsWith = "a path has no triangle")
    void aHeaderOfColumnNumbersWithinAnUnsortedListClosesNoTriangle() throws IOException {
        assertThat(count("1,2\n0,1\n0,2\n").out()).as("a path has no triangle").doesNotContain("\"triangles\":1");
    }

    /** Users 1 and 2 have rated films 2 and 3. */
    @Test
    @KnownBug(page = "count-took-more-files-for-edge-lists", failsWith = "a two-mode graph has no triangle")
    void aTwoModeGraphThatDoesNotSaySoIsNotMiscounted() throws IOException {
        assertThat(count("1 2\n1 3\n2 3\n").out())
                .as("a two-mode graph has no triangle")
                .doesNotContain("\"triangles\":1");
    }

    @Test
    @KnownBug(page = "count-took-more-files-for-edge-lists", failsWith = "a header is no edge")
    void aLaterHeaderOfUnknownWordsIsNoEdge() throws IOException {
        assertThat(count("from,to\nann,bo\nwho,whom\nbo,cy\n").out())
                .as("a header is no edge")
                .doesNotContain("\"edges\":3");
    }

    private static String numbered(String rows) {
        List<String> lines = rows.lines().toList();
        return IntStream.range(0, lines.size())
                .mapToObj(at -> "\"" + (at + 1) + "\" " + lines.get(at) + "\n")
                .collect(Collectors.joining());
    }

    private static @Nullable String newAdvice(Run refusal, List<String> followed) {
        return ADVICE.matcher(refusal.err())
                .results()
                .map(found -> found.group().replace(' ', '=').replace("--rejects", "--rejects=/dev/null"))
                .filter(option -> !followed.contains(option))
                .findFirst()
                .orElse(null);
    }

    /** A row's format is given the two ends and a time. */
    private static String rows(String format) {
        return IntStream.range(0, EDGES.length)
                .mapToObj(i -> String.format(format + "\n", EDGES[i][0], EDGES[i][1], 900 + 37 * i))
                .collect(Collectors.joining());
    }

    private void assertRight(String text, String... options) throws IOException {
        Run run = count(text, options);
        assertThat(run.exitCode()).as(text + run.err()).isZero();
        assertThat(run.out()).as(text).contains("\"triangles\":5,\"edges\":8,\"vertices\":5");
    }

    private void assertRefused(String cause, String text) throws IOException {
        Run run = count(text);
        assertThat(run.exitCode()).as(text).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(run.err()).as(text).contains(cause);
    }

    private Run count(String text, String... options) throws IOException {
        Path file = Files.writeString(folder.resolve("graph"), text);
        return Run.tercet(Stream.concat(Stream.of("count", file, "--json"), Stream.of(options))
                .toArray());
    }
}

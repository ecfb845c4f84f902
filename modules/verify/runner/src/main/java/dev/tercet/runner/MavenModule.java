package dev.tercet.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

/** A module that Maven has built. Its tests get the class path, options and environment that Surefire would give them. */
record MavenModule(Path folder) {
    /** Surefire's rule. */
    private static final Pattern TEST_CLASS = Pattern.compile("(Test[^$]*|[^$]*(Test|Tests|TestCase))\\.class");

    static List<MavenModule> allUnder(Path root) {
        return elements(root, "modules/*").stream()
                .map(element -> new MavenModule(root.resolve(element.getTextContent())))
                .toList();
    }

    String name() {
        return folder.getFileName().toString();
    }

    String layer() {
        return folder.getName(folder.getNameCount() - 2).toString();
    }

    List<String> testClasses() throws IOException {
        Path classes = folder.resolve("target/test-classes");
        if (!Files.isDirectory(folder.resolve("src/test/java"))) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(classes)) {
            return files.filter(file ->
                            TEST_CLASS.matcher(file.getFileName().toString()).matches())
                    .map(file -> classes.relativize(file)
                            .toString()
                            .replaceAll("\\.class$", "")
                            .replace('/', '.'))
                    .sorted()
                    .toList();
        }
    }

    /** bin/test has Maven write the list of libraries. */
    String classPath() throws IOException {
        return String.join(
                ":",
                folder.resolve("target/test-classes").toString(),
                folder.resolve("target/classes").toString(),
                Files.readString(folder.resolve("target/test-classpath")).strip());
    }

    List<String> jvmFlags() {
        List<String> flags = new ArrayList<>(List.of("-ea"));
        flags.addAll(List.of(expand("${test.jvm.flags}").strip().split("\\s+")));
        return flags;
    }

    Map<String, String> environment() {
        return elements(folder, "/environmentVariables/*").stream()
                .collect(Collectors.toMap(Node::getNodeName, Node::getTextContent));
    }

    /** A property of the module's own pom overrides that of the root. */
    private String expand(String text) {
        return Pattern.compile("\\$\\{([^}]+)}")
                .matcher(text)
                .replaceAll(reference -> expand(Stream.of(folder, folder.resolve("../../.."))
                        .flatMap(owner -> elements(owner, "properties/" + reference.group(1)).stream())
                        .findFirst()
                        .orElseThrow()
                        .getTextContent()));
    }

    /** @param path from the pom's top element, with names that leave out the namespace */
    private static List<Node> elements(Path owner, String path) {
        try {
            NodeList found = (NodeList) XPathFactory.newInstance()
                    .newXPath()
                    .evaluate(
                            "/*/" + path.replaceAll("[\\w.]+", "*[local-name()='$0']"),
                            new InputSource(owner.resolve("pom.xml").toUri().toString()),
                            XPathConstants.NODESET);
            return IntStream.range(0, found.getLength()).mapToObj(found::item).toList();
        } catch (XPathExpressionException e) {
            throw new IllegalStateException("cannot read the pom.xml in " + owner, e);
        }
    }
}

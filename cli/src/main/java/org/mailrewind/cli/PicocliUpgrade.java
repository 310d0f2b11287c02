package org.mailrewind.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import picocli.CommandLine;

/**
 * Copies picocli's classes to a jar, in the Java 8 format. They are released in the Java 5 format, which has no stack
 * maps, and the AOT cache of JDK 25 omits such classes and every class whose verification needs them.
 */
public final class PicocliUpgrade {
    private PicocliUpgrade() {}

    /** The only argument is the path of the jar to write. */
    public static void main(String[] arguments) throws IOException, URISyntaxException {
        Path source = Path.of(CommandLine.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        ClassFile classFile = ClassFile.of(
                ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
                ClassFile.ClassHierarchyResolverOption.of(
                        ClassHierarchyResolver.ofClassLoading(CommandLine.class.getClassLoader())));
        ClassFileVersion version = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);
        // A method body gets stack maps only if it is rebuilt.
        ClassTransform upgrade = ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
                .andThen((builder, element) -> builder.with(element instanceof ClassFileVersion ? version : element));
        try (ZipInputStream input = new ZipInputStream(Files.newInputStream(source));
                ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                if (entry.getName().matches("picocli/.*\\.class")) {
                    output.putNextEntry(new ZipEntry(entry.getName()));
                    output.write(classFile.transformClass(classFile.parse(input.readAllBytes()), upgrade));
                }
            }
        }
    }
}

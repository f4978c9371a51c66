package braid.cli;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import braid.catalog.Kind;
import braid.config.NodeConfig.Tuning;
import braid.host.NumbersFile;
import braid.link.LinkProtocol;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.NeededVersion;
import braid.wire.Records;
import braid.wire.Since;
import braid.wire.Tag;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that two releases must agree on, a line for each record, message or constant, as the compiled code has it. */
final class FormatList {
    static final String VERSION = "version ";
    static final String SINCE = " since ";

    /** These packages are no part of a node, or write another's format. */
    private static final String FOREIGN =
            "braid\\.(audit|bench|json|local|simulation|testing|host\\.faults|host\\.tls)\\b.*";

    /** These only look like formats. */
    private static final String UNRELATED = "(bytes|constant) (PendingWrites|SourceCheck)\\..*";

    private static final String FORMAT_CONSTANT =
            "(.*_)?(VERSION|FORMAT|MAGIC|MARK|KEY|PREFIX|HEAD)|VERSION_.*|CURRENT";

    /** Replicas must apply their logs by the same limits. */
    private static final String REPLICATED_LIMIT =
            "(ProducerStates|Registers|RegisterRoom|Receipts)\\..*|Shard\\.ENTRY_OVERHEAD_BYTES";

    private final SortedSet<String> lines = new TreeSet<>();
    private final Set<Class<?>> seen = new HashSet<>();

    private FormatList(int version) {
        lines.add(VERSION + version);
    }

    static SortedSet<String> ofThisRelease() {
        FormatList list = new FormatList(LinkProtocol.VERSION);
        list.lines.add(
                "window %d bytes, %d a file".formatted(Tuning.DEFAULT.windowBytes(), Tuning.DEFAULT.windowsPerFile()));
        ClassFileImporter importer =
                new ClassFileImporter().withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS);
        importer.importPackages("braid").stream()
                .filter(type -> !type.getName().matches(FOREIGN))
                .forEach(list::scan);
        list.lines.removeIf(line -> line.matches(UNRELATED));
        return list.lines;
    }

    static SortedSet<String> ofMessages(int version, Class<?>... messages) {
        FormatList list = new FormatList(version);
        Stream.of(messages).forEach(list::addMessage);
        return list.lines;
    }

    private void scan(JavaClass type) {
        if (type.isRecord() && type.isAssignableTo(Message.class) && type.isAnnotatedWith(Tag.class)) {
            addMessage(type.reflect());
        }
        if (encodesRecords(type)) {
            type.getReferencedClassObjects().stream()
                    .map(literal -> literal.getValue().reflect())
                    .filter(encoded ->
                            (encoded.isRecord() || encoded.isSealed()) && !Message.class.isAssignableFrom(encoded))
                    .filter(encoded -> encoded != Bytes.class)
                    .forEach(encoded -> lines.add("encoded " + describe(encoded) + since(encoded)));
        }
        if (!type.getPackageName().startsWith("braid.kafka") && !type.isEquivalentTo(LinkProtocol.class)) {
            type.getCodeUnits().forEach(this::addWrites);
            type.getFields().stream()
                    .filter(FormatList::isPinned)
                    .map(JavaField::reflect)
                    .forEach(this::addConstant);
        }
    }

    private void addMessage(Class<?> type) {
        lines.add("message %04d: %s%s".formatted(tagOf(type), describe(type), since(type)));
    }

    private static boolean encodesRecords(JavaClass type) {
        return type.getCodeUnitCallsFromSelf().stream()
                .anyMatch(call -> call.getTargetOwner().isEquivalentTo(Records.class)
                        || call.getTargetOwner().isEquivalentTo(Kind.class));
    }

    /** A format that is written by hand has no declaration, so the calls that write it stand for one. */
    private void addWrites(JavaCodeUnit method) {
        String writes = method.getMethodCallsFromSelf().stream()
                .filter(call -> call.getTargetOwner().isEquivalentTo(ByteWriter.class)
                        || call.getTargetOwner().isEquivalentTo(Records.class))
                .filter(call -> call.getName().startsWith("write"))
                .sorted(comparingInt(JavaMethodCall::getLineNumber).thenComparing(JavaMethodCall::getName))
                .map(JavaMethodCall::getName)
                .collect(joining(" "));
        if (!writes.isEmpty()) {
            String since = method.tryGetAnnotationOfType(Since.class)
                    .map(mark -> SINCE + mark.value())
                    .orElse("");
            lines.add("bytes %s.%s: %s%s"
                    .formatted(nameOf(method.getOwner().reflect()), method.getName(), writes, since));
        }
    }

    private static boolean isPinned(JavaField field) {
        JavaClass type = field.getRawType();
        boolean plain = type.isPrimitive() || type.isEquivalentTo(String.class) || type.isEquivalentTo(Bytes.class);
        boolean named = field.getName().matches(FORMAT_CONSTANT)
                || (field.getOwner().getSimpleName() + "." + field.getName()).matches(REPLICATED_LIMIT);
        return field.getModifiers().contains(JavaModifier.STATIC)
                && ((plain && named) || type.isEquivalentTo(Kind.class) || type.isEquivalentTo(NumbersFile.class));
    }

    private void addConstant(Field field) {
        try {
            field.setAccessible(true);
            Object value = field.get(null);
            if (value instanceof Kind<?> kind) {
                lines.add("catalog %s: %s%s".formatted(kind.prefix(), describe(kind.type()), since(field)));
            } else if (value instanceof NumbersFile file) {
                lines.add("file %s: %d numbers%s".formatted(file.name(), file.count(), since(field)));
            } else {
                Object text = value instanceof Bytes bytes ? HexFormat.of().formatHex(bytes.copy()) : value;
                lines.add("constant %s.%s: %s%s"
                        .formatted(nameOf(field.getDeclaringClass()), field.getName(), text, since(field)));
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Lists a type and all that it contains, and returns its name. */
    private String describe(Type generic) {
        if (generic instanceof ParameterizedType list) {
            return "List<" + describe(list.getActualTypeArguments()[0]) + ">";
        }
        Class<?> type = (Class<?>) generic;
        String name = nameOf(type);
        if (!seen.add(type)) {
            return name;
        }
        if (type.isEnum()) {
            addLine(
                    "enum",
                    name,
                    Stream.of(type.getFields())
                            .filter(Field::isEnumConstant)
                            .map(constant -> constant.getName() + since(constant)));
        } else if (type.isSealed()) {
            addLine(
                    "choice",
                    name,
                    Stream.of(type.getPermittedSubclasses())
                            .sorted(comparingInt(FormatList::tagOf))
                            .map(choice -> tagOf(choice) + " " + describe(choice) + since(choice)));
        } else if (type.isRecord()) {
            addLine("record", name, Stream.of(type.getRecordComponents()).map(this::describe));
        }
        return name;
    }

    private String describe(RecordComponent field) {
        String optional = field.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "?" : "";
        return describe(field.getGenericType()) + optional + " " + field.getName() + since(field);
    }

    private void addLine(String kind, String name, Stream<String> parts) {
        lines.add(
                "%s %s: %s".formatted(kind, name, parts.collect(joining(", "))).strip());
    }

    private static int tagOf(Class<?> type) {
        return type.getAnnotation(Tag.class).value();
    }

    /** An anonymous class goes by what it implements, since its number changes when another is added. */
    private static String nameOf(Class<?> type) {
        if (type.isAnonymousClass() && type.getGenericInterfaces().length > 0) {
            return type.getGenericInterfaces()[0]
                    .getTypeName()
                    .replaceAll("\\b[a-z]+\\.", "")
                    .replace('$', '.');
        }
        return type.getTypeName().replace(type.getPackageName() + ".", "").replace('$', '.');
    }

    private static String since(AnnotatedElement declaration) {
        int version = NeededVersion.declaredOn(declaration);
        return version == 0 ? "" : SINCE + version;
    }
}

package org.trackpicture.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/** The module rules, and the determinism that lets the simulator run the production classes. */
class ArchitectureTest {
  private static final String CORE = "org.trackpicture.core..";
  private static final String WIRE = "org.trackpicture.core.wire";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.trackpicture");
  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(?!arraycopy).*",
              "java\\.lang\\.(Strict)?Math\\.random\\(.*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault)\\(.*",
              "java\\.time\\..*\\.(now|system\\w*|tick\\w*)\\(.*",
              "java\\.util\\.UUID\\.randomUUID\\(.*",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\..*\\.parallel\\w*\\(.*"));

  @Test
  void modulesDependOnlyOnLowerModules() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy(CORE)
        .layer("server")
        .definedBy("org.trackpicture.server..")
        .layer("client")
        .definedBy("org.trackpicture.client..")
        .layer("lab")
        .definedBy("org.trackpicture.lab..")
        .layer("cli")
        .definedBy("org.trackpicture.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("client")
        .mayNotAccessAnyLayer()
        .whereLayer("server")
        .mayOnlyAccessLayers("core")
        .whereLayer("lab")
        .mayOnlyAccessLayers("core", "server", "client")
        .check(CLASSES);
  }

  @Test
  void serverPackagesFormNoCycle() {
    slices().matching("org.trackpicture.server.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void coreUsesOnlyTheLanguageAndCollections() {
    classes()
        .that()
        .resideInAPackage(CORE)
        .and()
        .resideOutsideOfPackage(WIRE)
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            CORE,
            "",
            "java.lang",
            "java.lang.annotation",
            "java.lang.invoke",
            "java.math",
            "java.nio",
            "java.nio.charset",
            "java.time",
            "java.util",
            "java.util.function",
            "java.util.random",
            "java.util.stream",
            "org.agrona.collections",
            "org.jspecify.annotations")
        .check(CLASSES);
  }

  @Test
  void wirePackageAddsOnlyReflection() {
    classes()
        .that()
        .resideInAPackage(WIRE)
        .should()
        .onlyDependOnClassesThat()
        .haveNameMatching(
            String.join(
                "|",
                "\\[*\\w+",
                "(\\[+L)?org\\.(trackpicture\\.core\\.wire|jspecify\\.annotations)\\..*",
                "(\\[+L)?java\\.(lang(\\.(annotation|invoke|reflect))?|nio(\\.charset)?)\\.[^.]*",
                "java\\.util(\\.(function|stream))?\\.[^.]*"))
        .check(CLASSES);
  }

  @Test
  void coreUsesNoThreadClockOrUnseededRandomSource() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.(Thread\\w*|Runtime|Process\\w*)|java\\.util\\.(Timer|Date|Calendar)")
        .orShould()
        .accessTargetWhere(
            describe(
                "the target is nondeterministic",
                access ->
                    NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
    noMethods()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage(CORE)
        .should()
        .haveModifier(JavaModifier.SYNCHRONIZED)
        .check(CLASSES);
  }

  /** An accessor for a shared service would make its class a context that hides dependencies. */
  @Test
  void coreClassesReceiveServicesThroughConstructors() {
    List<Class<?>> services =
        List.of(ClusterView.class, Links.class, LocalPost.class, Messenger.class, RecordLog.class);
    noMethods()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage(CORE)
        .should()
        .haveRawReturnType(
            describe("a shared service", type -> services.stream().anyMatch(type::isAssignableTo)))
        .check(CLASSES);
  }
}

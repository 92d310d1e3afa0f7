package dev.tern.testkit.junit;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** Gives one cluster to a test and to its {@code @BeforeEach} methods, and closes it afterwards. */
final class TernExtension implements ParameterResolver, AfterEachCallback {
  private static final ExtensionContext.Namespace OURS =
      ExtensionContext.Namespace.create(TernExtension.class);

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == SimulatedTern.class;
  }

  @Override
  public SimulatedTern resolveParameter(ParameterContext parameter, ExtensionContext context) {
    SimulatedTern tern = context.getStore(OURS).get(OURS, SimulatedTern.class);
    if (tern == null) {
      TernTest test =
          AnnotationSupport.findAnnotation(context.getRequiredTestMethod(), TernTest.class)
              .orElseThrow();
      List<String> regions = List.of(test.regions());
      tern =
          test.earlierBuild().isEmpty()
              ? new SimulatedTern(regions, test.nodes(), test.seed())
              : SimulatedTern.ofEarlierBuild(
                  Path.of(test.earlierBuild()), regions, test.nodes(), test.seed());
      context.getStore(OURS).put(OURS, tern);
    }
    return tern;
  }

  @Override
  public void afterEach(ExtensionContext context) {
    SimulatedTern tern = context.getStore(OURS).remove(OURS, SimulatedTern.class);
    if (tern != null) {
      tern.close();
    }
  }
}

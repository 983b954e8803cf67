package org.trackpicture.core.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The reflective calls of the codecs, without checked exceptions. */
final class Reflection {
  private Reflection() {}

  static @Nullable Method findMethod(Class<?> type, String name, Class<?> parameterType) {
    for (Method method : type.getDeclaredMethods()) {
      if (method.getName().equals(name)
          && Arrays.equals(method.getParameterTypes(), new Class<?>[] {parameterType})) {
        method.setAccessible(true);
        return method;
      }
    }
    return null;
  }

  static @Nullable Object callMethod(Method method, Object receiver, Object... arguments) {
    try {
      return method.invoke(receiver, arguments);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot call " + method, exception);
    }
  }

  /** Calls a constructor or a static method. Arguments that it rejects are malformed data. */
  static Object callFactory(Executable factory, @Nullable Object... arguments) {
    try {
      return factory instanceof Constructor<?> constructor
          ? constructor.newInstance(arguments)
          : ((Method) factory).invoke(null, arguments);
    } catch (InvocationTargetException exception) {
      if (exception.getCause() instanceof Error error) {
        throw error;
      }
      throw new MalformedDataException(
          "invalid " + factory.getDeclaringClass().getSimpleName() + ": " + exception.getCause());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot call " + factory, exception);
    }
  }
}

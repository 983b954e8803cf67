package org.trackpicture.server.task;

/**
 * The Java priorities of the threads that yield to the protocol. post-jvm.options maps each to a
 * nice value, and all higher ones to 0.
 */
public final class ThreadPriorities {
  public static final int WARM_UP = 1;

  /** The track history, which has the priority of the C2 compiler. */
  public static final int HISTORY = 2;

  public static final int HTTP = 3;

  private ThreadPriorities() {}
}

package org.trackpicture.lab.agent;

import org.trackpicture.lab.load.LoadReport;

/** One submission of {@code report}. The first has the {@code index} 0. */
record Attempt(LoadReport report, int index) {}

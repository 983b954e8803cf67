/** Runs the handler of each key that is not part of typing, of a dialog or of a browser shortcut. */
export function listenForShortcuts(handlerByKey: Partial<Record<string, () => void>>): void {
  addEventListener("keydown", (event) => {
    const handleKey = handlerByKey[event.key] ?? handlerByKey[event.key.toLowerCase()];
    const { target } = event;
    // In the search field, Escape clears the text.
    const fields = event.key === "Escape" ? "#search" : "input, select";
    const isTyping = target instanceof Element && target.matches(fields);
    const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
    if (!handleKey || isTyping || hasModifier || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    handleKey();
  });
}

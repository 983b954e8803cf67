/** Runs the handler of each key that is not part of typing, of a dialog or of a browser shortcut. */
export function listenForShortcuts(handlerByKey: Partial<Record<string, () => void>>): void {
  // An input method can pass on the key that ends its composition as a second keydown.
  let isComposingKeyDown = false;
  addEventListener("keyup", () => (isComposingKeyDown = false));
  addEventListener("keydown", (event) => {
    isComposingKeyDown ||= event.isComposing;
    const handleKey = handlerByKey[event.key] ?? handlerByKey[event.key.toLowerCase()];
    const { target } = event;
    // In the search field, Escape clears the text.
    const fields = event.key === "Escape" ? "#search" : 'input:not([type="range"]), select';
    const isTyping = isComposingKeyDown || (target instanceof Element && target.matches(fields));
    const hasModifier = event.ctrlKey || event.metaKey || event.altKey;
    if (!handleKey || isTyping || hasModifier || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    handleKey();
  });
}

import { PostDirectory } from "./api/post-directory";
import { ConsoleApplication } from "./console-application";
import { getElement, showFatalError } from "./ui/dom";
import { signIn, takeTokenFromUrl } from "./ui/sign-in";

// A delayed update of the URL can replace the fragment before this event is handled.
addEventListener("hashchange", (event) => {
  if (takeTokenFromUrl(new URL(event.newURL).hash)) location.reload();
});
// An uncaught error can stop the picture, which must never look live.
addEventListener("error", (event) => {
  if (event.error) showFatalError(event.message);
});

const directory = new PostDirectory(location.origin);
const connection = await signIn(directory);
getElement("console", HTMLElement).hidden = false;
new ConsoleApplication(connection, directory).start();

import { HttpError, isUnauthorized } from "../api/post-client";
import type { PostDirectory } from "../api/post-directory";
import { connectToCluster, type PostConnection } from "../api/post-session";
import { StoredValue } from "../api/stored-value";
import { getElement, setTextById } from "./dom";

const RETRY_DELAY_MILLIS = 2000;
/** A browser refuses to send other characters in a header. */
const TOKEN_CHARACTERS = /^[!-~]+$/;

/** A post refuses a much longer header before it reads the token. */
const MAX_TOKEN_LENGTH = 2048;

const storedToken = new StoredValue<string>("token");
const storedSignOutMessage = new StoredValue<string>("sign-out-message");

/** Moves a token from the URL's fragment to session storage. An empty one signs out. Returns whether there was one. */
export function takeTokenFromUrl(fragment = location.hash): boolean {
  const parameters = new URLSearchParams(fragment.slice(1));
  const token = parameters.get("token");
  if (token === null) return false;
  storedToken.writeValue(token || null);
  storedSignOutMessage.writeValue(null);
  parameters.delete("token");
  history.replaceState(null, "", `#${parameters.toString()}`);
  return true;
}

/** Resolves once a post has accepted a token that may read the picture. */
export async function signIn(directory: PostDirectory): Promise<PostConnection> {
  takeTokenFromUrl();
  const signOutMessage = storedSignOutMessage.readValue();
  storedSignOutMessage.writeValue(null);
  // The last officer's filter must not hide tracks from the next one.
  if (signOutMessage !== null) history.replaceState(null, "", location.pathname);
  let token = storedToken.readValue() ?? (await promptForToken({ message: signOutMessage ?? "" }));
  for (;;) {
    const outcome = await tryToken(directory, token);
    if ("client" in outcome) {
      storedToken.writeValue(token);
      getElement("sign-in", HTMLElement).hidden = true;
      return outcome;
    }
    if (!outcome.retryToken) discardToken();
    token = await promptForToken(outcome);
  }
}

export function discardToken(): void {
  storedToken.writeValue(null);
}

/** The next page load shows the sign-in form with `message`, and starts with the default view. */
export function recordSignOut(message: string): void {
  discardToken();
  storedSignOutMessage.writeValue(message);
}

interface Prompt {
  message: string;
  /** Is tried again after a delay, unless the operator enters another token. */
  retryToken?: string;
}

async function tryToken(directory: PostDirectory, token: string): Promise<PostConnection | Prompt> {
  if (!TOKEN_CHARACTERS.test(token))
    return { message: "This is not a token: it contains a space or a special character." };
  if (token.length > MAX_TOKEN_LENGTH)
    return { message: `This is not a token: it has more than ${MAX_TOKEN_LENGTH} characters.` };
  try {
    const connection = await connectToCluster(directory, token);
    if (connection.status.role !== "sensor") return connection;
    return {
      message:
        "This is a sensor's token, which cannot read the picture. Use a viewer's or an operator's.",
    };
  } catch (error) {
    if (isUnauthorized(error)) return { message: `The post rejected the token: ${error.message}` };
    const cause =
      error instanceof HttpError
        ? `The post is not available: ${error.message}`
        : "No post answers";
    return { message: `${cause}. Trying again…`, retryToken: token };
  }
}

function promptForToken({ message, retryToken }: Prompt): Promise<string> {
  const form = getElement("sign-in", HTMLFormElement);
  const input = getElement("token", HTMLInputElement);
  form.hidden = false;
  setTextById("sign-in-message", message);
  input.focus();
  return new Promise((resolve) => {
    if (retryToken) setTimeout(() => resolve(retryToken), RETRY_DELAY_MILLIS);
    form.onsubmit = (event) => {
      event.preventDefault();
      resolve(input.value.trim());
      form.reset();
    };
  });
}

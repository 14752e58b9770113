const TOKEN_STORAGE_KEY = "bwbroker.session";
/** The server answers these without waiting for a broker for long, so a longer silence means that it is suspended. */
const POLLED_OPERATIONS = ["overview", "search", "label", "get", "history", "outcome", "calendar"];
const POLL_TIMEOUT_MS = 10_000;

/** Read once: a later sign-in in another tab may be that of another customer than this page shows. */
let sessionToken = localStorage.getItem(TOKEN_STORAGE_KEY);
/** Starts this console again, apart from its port. Empty for a gateway, which alone uses HTTPS. */
let consoleCommand = location.protocol === "https:" ? "" : "bwbroker console --dir DIR";

/** The server answered with the HTTP status `status`. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Calls the console's server, and throws an Error with its explanation on failure.
 * @template {keyof ApiResults} Operation
 * @param {Operation} operation
 * @param {object} parameters
 * @param {string | null} secret
 * @returns {Promise<ApiResults[Operation]>}
 */
export async function callApi(operation, parameters = {}, secret = sessionToken) {
  const response = await fetch(`api/${operation}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${secret}`, "Content-Type": "application/json" },
    body: JSON.stringify(parameters),
    signal: POLLED_OPERATIONS.includes(operation) ? AbortSignal.timeout(POLL_TIMEOUT_MS) : null,
  }).catch(() => {
    // The purchases without an answer are in `localStorage`, which another port does not share.
    throw new Error(
      consoleCommand
        ? `The console's process does not answer. Run "${consoleCommand} --port ${location.port}", and open the link that it prints.`
        : "The gateway does not answer.",
    );
  });
  const body = await response.json();
  if (response.status === 401) {
    const remedy = consoleCommand
      ? 'Open the last one that "bwbroker console" has printed.'
      : "Get a new one from the gateway's /v1/console-link.";
    const advice =
      sessionToken === localStorage.getItem(TOKEN_STORAGE_KEY)
        ? `Each link works once, and only for the run that printed it. ${remedy}`
        : "Another tab has signed in since. Reload this page.";
    throw new ApiError(401, `This page is not signed in. ${advice}`);
  }
  if (!response.ok) {
    throw new ApiError(response.status, body.detail);
  }
  return body;
}

/** Exchanges the one-time key in the URL, if there is one, for a session, and returns the viewer's context. */
export async function signIn() {
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  history.replaceState(null, "", location.pathname);
  if (key) {
    // A used key is harmless if this browser already has a session; otherwise the next call reports it.
    const session = await callApi("session", {}, key).catch(() => undefined);
    if (session) {
      sessionToken = session.token;
      localStorage.setItem(TOKEN_STORAGE_KEY, session.token);
    }
  }
  const context = await callApi("context").catch((failure) => {
    throw key && failure.status === 401
      ? new Error(`This link has already been used, or is from an earlier run. ${failure.message}`)
      : failure;
  });
  consoleCommand = context.command;
  return context;
}

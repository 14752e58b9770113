const TOKEN_STORAGE_KEY = "bwbroker.session";
/** The server answers these without waiting for a broker for long, so a longer silence means that it is suspended. */
const POLLED_OPERATIONS = ["overview", "search", "label", "get", "outcome", "calendar"];
const POLL_TIMEOUT_MS = 10_000;

/** Read once: a later sign-in in another tab may be that of another customer than this page shows. */
let sessionToken = localStorage.getItem(TOKEN_STORAGE_KEY);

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
      `The console's process does not answer. Run "bwbroker console" again with --port ${location.port}, and open the link that it prints.`,
    );
  });
  const body = await response.json();
  if (response.status === 401) {
    throw new ApiError(
      401,
      `Reload this page, or open the latest link that "bwbroker console" printed: ${body.detail}.`,
    );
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
  return callApi("context");
}

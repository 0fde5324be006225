// Requests to the node that serves the page.

const VISIBILITY_POLL_MILLIS = 250;

/** The message of a thrown error completes a sentence whose subject is the node. */
export async function fetchJson(path, timeoutMillis) {
  let response;
  let body;
  try {
    // A relative URL would inherit a login in the page's own URL, which fetch refuses.
    response = await fetch(new URL(path, location.origin), {signal: AbortSignal.timeout(timeoutMillis)});
    body = await response.json();
  } catch (error) {
    const isInvalidJson = error instanceof SyntaxError;
    throw new Error(isInvalidJson ? `answers with HTTP ${response.status} and no JSON` : 'does not answer', {
      cause: error,
    });
  }
  if (!response.ok) {
    throw new Error(`answers "${body.message}"`);
  }
  return body;
}

export async function repeatWhileVisible(runTask, getDelayMillis) {
  while (true) {
    let delayMillis = VISIBILITY_POLL_MILLIS;
    if (!document.hidden) {
      await runTask();
      delayMillis = getDelayMillis();
    }
    await new Promise((resolve) => setTimeout(resolve, delayMillis));
  }
}

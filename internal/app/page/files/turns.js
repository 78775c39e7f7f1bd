// @ts-check
// A browser has about six connections to the node, and the chat needs some. So long requests take turns.

export class Turns {
  #free;
  /** @type {(() => void)[]} */
  #waiting = [];

  /** @param {number} count how many run at once */
  constructor(count) { this.#free = count; }

  /**
   * Runs task once all that came before it have started, and a turn is free.
   * @template T
   * @param {() => Promise<T>} task
   */
  async take(task) {
    if (this.#free > 0) this.#free--;
    else await new Promise((resolve) => this.#waiting.push(() => resolve(undefined)));
    try {
      return await task();
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else this.#free++;
    }
  }
}

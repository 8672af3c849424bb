/** Gives a function that draws whole numbers below a bound, the same ones for the same seed. */
export function dice(seed: number): (bound: number) => number {
  let state = seed * 7919;
  return (bound) => {
    state = (state * 48_271) % 0x7fffffff;
    return state % bound;
  };
}

/** Who is who. Edits carry only a writer's number, and names are not stored. */

/** The names of the writers that are known, by their numbers in hexadecimal. */
export const writerNames = new Map<string, string>();

import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.StringJoiner;

/** A tool in Java, into which a test puts its own code. Rows are printed with a bar between their values. */
public class Client {
    static Connection connection;

    public static void main(String[] arguments) throws Exception {
        try {
            connection = DriverManager.getConnection(arguments[0]);
            // The test's code goes here.
        } catch (SQLException error) {
            System.out.println("refused " + error.getSQLState() + ": " + error.getMessage().replace('\n', ' '));
        }
        System.exit(0);
    }

    /** Prints the statement's rows, how many it has changed, or the code of its error. */
    static void run(String sql, Object... values) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int at = 0; at < values.length; at++) {
                statement.setObject(at + 1, values[at]);
            }
            if (statement.execute()) {
                print(statement.getResultSet());
            } else {
                say(statement.getUpdateCount());
            }
        } catch (SQLException error) {
            System.err.println(sql + ": " + error);
            say("refused " + error.getSQLState());
        }
    }

    static ResultSet firstRow(String sql) throws SQLException {
        ResultSet rows = connection.createStatement().executeQuery(sql);
        rows.next();
        return rows;
    }

    static void print(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            StringJoiner line = new StringJoiner("|");
            for (String column : columns) {
                line.add(rows.getString(column));
            }
            for (int column = 1; columns.length == 0 && column <= rows.getMetaData().getColumnCount(); column++) {
                line.add(rows.getString(column));
            }
            say(line);
        }
        rows.close();
    }

    static void say(Object value) {
        System.out.println(value);
    }
}
